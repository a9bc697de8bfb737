"""A pass over Parquet and text files."""
