"""Recorded histories of checkouts on hubs, with SQLite as the reference."""
