"""The standard profile on many hosts, with the measurements for a time table. See README.md."""
