#pragma once

#include <optional>
#include <vector>

namespace paceline {

double LogLoss(double logit, bool clicked);

struct Scores {
  double log_loss = 0;
  std::optional<double> auc;  // None unless both classes occur.
};

// Scores any number of predictions in fixed memory. For the AUC, logits less than 0.0005 apart may
// count as a tie.
class Scorer {
 public:
  Scorer();

  void Add(double logit, bool clicked, double weight = 1);
  Scores Result() const;

 private:
  struct Bin {
    double clicks = 0;
    double others = 0;
  };

  std::vector<Bin> bins_;
  double loss_ = 0;
};

}  // namespace paceline
