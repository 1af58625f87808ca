# PROMISE-112: an id of another label is still refused after an alias, a function or an aggregate

**Found by** the model that fixed PROMISE-109, in a comparison with 0.2.0; an unreleased regression. With `$ids = [1, 'c1']`,
`MATCH (n) WHERE n:Card WITH n.id AS id WHERE id IN $ids` fails. So do `coalesce(n.id, '') IN $ids` and a map projection. With `$id = 1`, so do
`$id IN collect(n.id)`, `RETURN n.id = $id` and `n.id <> $id`. 0.2.0 answers all of them.

**Cause.** A derived value has only the narrowed type, so it is checked as if the first pattern had the label. In the last two forms, the check cannot tell
an intended id of another label from a mistake.

**Still open.** No fix was tried. A derived value would have to carry both types through static typing, since the wider type alone would hide
mistakes such as a card's id used as an account's. The refusal is explicit, and no row is wrong.

**Test.** The expected failure `test_label_test_accepts_an_id_of_another_label` in `tests/known_bugs/test_narrowed_types.py`.
