"""The report's section on a bank's own data."""

from pathlib import Path
from xml.etree.ElementTree import Element

from duotrain.data.profiling.profile import (
    format_label_counts,
    format_number_profile,
    iterate_column_descriptions,
)
from duotrain.report.markup import create_element, create_note, create_table
from duotrain.silo.state_files.table_digest import TableDigestFile
from duotrain.training.silo_rows.silo_profile import PROFILE_FILE_NAME, read_silo_profile


def create_profile_section(state_directory: Path, setup_hash: bytes) -> list[Element]:
    """`setup_hash` is that of the silo's own chain, or empty if it is unknown."""
    profile = read_silo_profile(state_directory)
    if profile is None:
        return [create_note("No data file has been read. Only silos hold data.")]
    digest_file = TableDigestFile(state_directory, profile.table_digest)
    has_other_files = profile.table_digest and digest_file.has_other_digest()
    if has_other_files or profile.is_of_other_run(setup_hash):
        message = (
            f"{PROFILE_FILE_NAME} describes other data files or another run, and is omitted. "
            "Start this silo with the run's data files, and it writes the profile again."
        )
        return [create_element("p", message, class_="failed")]
    elements = [
        create_element("p", f"Warning: {text}", class_="failed") for text in profile.warnings
    ]
    has_own_baseline = not profile.baseline or (setup_hash and profile.setup_hash)
    if not (profile.table_digest and digest_file.has_digest() and has_own_baseline):
        elements.append(create_note("No stored digest ties this profile to the run."))
    if setup_hash and not (profile.setup_hash or profile.baseline):
        note = "This profile lacks the comparison with the other banks, and its warnings."
        elements.append(create_note(note))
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
