# A sum over a pass is stepped on

Open. See [the account of its cause](fisher_pass_is_stepped_on.md).
