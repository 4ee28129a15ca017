# A verification passed a model whose cell forms a server had altered

**Found by.** The fix of [a false `failed` for converted files](converted-file-fails-verification.md), as its cost.

**Symptom.** Every bank signed `passed`, although the model refused other cells than central training's.

**Cause.** That fix dropped `column_forms` from the comparison.

**Fix.** Both kinds of verification compare the cells that the forms make a model refuse. Compact dates and a `DATE` column refuse the same, so that
conversion still passes. Any other difference is a refusal, not `failed`: the run does not pin the files' types, so a bank cannot tell an altered
sum from another bank's conversion. The bank removes its snapshots, which hold the replay's forms.

**Cost.** A file whose seconds have become a duration type, or the reverse, no longer verifies. Its original does.

**Test.** `test_altered_cell_forms_fail_a_verification` and `test_other_refused_cells_give_no_pass_and_no_false_failure`.
`test_types_of_a_converted_file_are_no_difference` used a form that no conversion adds, and now verifies a real converted file.
