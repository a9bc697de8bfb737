// What `train` and `predict` print after their options, and so the manual's reference too.
#include "admin/cli/command.h"

namespace paceline {
namespace {

const CliNotes kTrain("train", R"(
How files are read:
  Text             UTF-8, with lines of up to 16 MiB. Each file in an archive is read
  Separators       Tabs, commas, semicolons, bars or spaces. Cells may be quoted
  Labels           1, true or yes for a click, and 0, -1, false or no otherwise. Of any two other
                   values, the greater is the click unless --positive says otherwise
  Weights          From 0 to 1e9. They count in the gradient, the log loss and the AUC
  Missing values   \N, and in a column of numbers also NULL, NA, N/A, NaN and None
  Skipped          Blank rows, # comments, repeated headers, columns with no name, and titles
  Numbers          Put in a bucket by their logarithm. Unless the column is Criteo's or given to
                   --number, a whole number is also an id. (5), $1,234.50 and 12% are numbers
  Lists            a|b, a,b, a;b, a^b, [1, 2] or 12 57. Each value counts as if it were alone
  Categories       All other cells. True and TRUE are true, and 12.0 is 12
  libsvm's values  As they are from -1 to 1, and as 1 + their logarithm beyond

A file's first 200 lines settle its decimal mark, and whether commas and spaces in a column separate
ids or belong to numbers. Where they do not, the run is refused until an option says. So is a column
that looks like a second outcome, since it is empty in every row without a click.

A trained column's reading never changes, and a later run must give it the same option, or --keep.
A later file may add columns or lack some. If it does both, one may have been renamed, so --keep
must name each new one. Later runs keep the model's --lr and --seed.)");

const CliNotes kPredict("predict", R"(
All scores come from one version of the model, in the rows' order. A bad line, or one that may or
may not be a row, stops the run before it prints anything.

A table is read as the model's last training file was. Its columns may come in any order, others are
ignored, and the label may be absent. In libsvm, each line must still start with a label.)");

}  // namespace
}  // namespace paceline
