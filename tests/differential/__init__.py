"""Compares the answers of two builds on the same random graph."""
