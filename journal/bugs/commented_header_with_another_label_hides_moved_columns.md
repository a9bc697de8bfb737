# A commented header with another label hides moved columns (open)

It is what [another fix](commented_header_hides_moved_columns.md) leaves. After `# y,user,ad`, a file with `# y,ad,user` is read with the wrong weights.

**What failed:** taking any comment with one word for each column for a header. That [refused sound files](comments_are_taken_for_moved_columns.md).

**Rejected:** to refuse only a comment with an earlier one's words in another order. Remarks such as `# sources,web,app` and `# sources,app,web` have that form too, above sound files.

**Tests:** `tests/bugs/51-stated-limits/commented_header_with_another_label_hides_moved_columns.py`.
