# A renamed job took another's certificates

Found by an independent test of the operator's tools. See [renamed_folder_spare](renamed_folder_spare.md), which has the same cause, fix and tests.
