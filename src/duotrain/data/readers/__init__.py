"""Decodes CSV and Parquet files into checked values. Start reading at reader.py."""
