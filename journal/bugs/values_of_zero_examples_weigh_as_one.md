# Values of zero examples weigh as one

**Fixed in 0.10.0:** see [declared-fleets](../declared-fleets.md).

**Open.** It is what remains of [a find](push_of_zero_examples_counts_as_one.md) by an independent test of the core. The sum of four examples is divided by five.

**Cause.** The library and the protocol take 0 for "not given", and `WeightOf` gives 1 to such a step if it holds values. Only Python leaves zeros out. No fix has been tried. One would change the C API and the ledger's rules.
A step would have to say that its count is given, and a round of such steps alone needs a rule, since it would divide by 0.
The mark `weightless` cannot stand in, since it is only for tables with no optimizer. Leaving the values out would lose them.

**Test.** The script of this name.
