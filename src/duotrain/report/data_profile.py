"""The report's section on a bank's own data."""

from pathlib import Path
from xml.etree.ElementTree import Element

from duotrain.data.profile import (
    format_label_counts,
    format_number_profile,
    iterate_column_descriptions,
)
from duotrain.report.markup import create_element, create_note, create_table
from duotrain.training.silo_profile import read_silo_profile


def create_profile_section(state_directory: Path) -> list[Element]:
    profile = read_silo_profile(state_directory)
    if profile is None:
        return [create_note("No data file has been read. Only silos hold data.")]
    elements = [
        create_element("p", f"Warning: {text}", class_="failed") for text in profile.warnings
    ]
    baselines = {name: format_number_profile(column) for name, column in profile.baseline.items()}
    for file_kind, table in profile.get_tables().items():
        rows = [
            (name, text, baselines.get(name, ""))
            for name, text in iterate_column_descriptions(table, has_cell_values=True)
        ]
        if table.label_counts:
            rows.append(("Rows", format_label_counts(table), ""))
        headers = (
            "Column",
            f"{file_kind.capitalize()} file, {table.row_count:,} rows",
            profile.baseline_name.capitalize() if baselines else "",
        )
        elements.append(create_table(headers, rows))
    note = (
        "Means and standard deviations are after log1p. This section quotes the bank's own "
        "values, so review it before you share the report."
    )
    return [*elements, create_note(note)]
