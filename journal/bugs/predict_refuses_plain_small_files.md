# predict refused plain small files

An independent review found it.

**Cause.** A [stricter rule for headers](predict_scores_a_header_of_other_words.md), which no release had yet, took chance for evidence.

**Fix.** In a small file, only the form of ids counts.

**Test.** `test_a_header_of_other_words_is_not_scored`.
