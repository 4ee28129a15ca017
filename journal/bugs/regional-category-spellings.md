# Regional dates and curly apostrophes are other categories

**Status.** Fixed.

**Found by.** A review of the journal.

**Symptom.** In a hashed column, `31.03.2024` differs from the date 2024-03-31, and a curly apostrophe from a straight
one. Training warns about the dates; `predict` reports neither.

**Cause.** Both are hashed as text, and a hashed column has no list of values to compare with.

**Fix.** In [category version 4](../category-version-4.md), apostrophes are folded, and a regional date is refused until the bank names its format.

**Cost.** Banks that all use one regional notation must each name it.

**Test.** `tests/unit/data/test_equal_categories.py::test_regional_spelling_is_the_same_category_or_refused`.
