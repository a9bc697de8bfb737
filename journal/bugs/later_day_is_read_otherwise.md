# Four more ways in which `train` read a later day otherwise

**Found by** an independent test of `train`. Each spoilt the model with no warning.

| the later day | cause | fix |
|---|---|---|
| Showed no decimal mark | The mark that was assumed replaced the model's | The first file that needs a mark settles doubt for good. The latest would not do, since a second run would read an earlier file otherwise and train it again |
| Had reordered columns, with `--label 0` | Any `--label` skipped the check of the label | Under a header, only a name does |
| Was a piece of Criteo's table without the header | It got the same names, but other kinds | Refused, unless the kinds agree |
| Was libffm after libsvm | One flag stood for all index:value data | The model keeps which kinds of names it has, and refuses a file with none of them |

**Test.** The script of this name, and tests/train/click_formats_test.cc.
