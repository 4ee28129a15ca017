# An added listed value changed scores before training

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** Adding `"1.10"` beside `"1.1"`, or `2` beside `[0, 1]` with cells `t` and `f`, changed scores by 0.44 at step 0.

**Cause.** The warm start assumed that the earlier model had read each added value as unlisted, and that a list's other rules do not depend
on its values.

**Fix.** The earlier job's encoder gives each added value's source. Both encoders are compared on the boolean words and on escapes, and a
difference is refused. A column may gain `type = "integer"`, which refuses those words.

**Cost.** Adding 2 to `[0, 1]` needs that type.

**Test.** `test_added_spelling_starts_as_the_category_that_it_had`, `test_added_value_that_unlists_boolean_words_needs_a_type`.
