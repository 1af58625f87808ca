"""Compares the results of random queries with those of Neo4j."""
