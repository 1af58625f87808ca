"""Checks that bounded queries succeed soon after each outage, at 70% of the capacity."""
