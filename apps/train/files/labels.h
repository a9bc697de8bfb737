#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "apps/train/files/columns.h"

namespace paceline {

// 1 for 1, true and yes; 0 for 0, false and no; -1 for -1.
std::optional<double> UsualLabel(std::string_view text);

// Sorts one run's labels into two classes. Unless the user names the clicks', or the model knows
// them, it is the greater value, which is known only once both have come.
class Labels {
 public:
  explicit Labels(std::string_view positive, std::vector<KnownLabel> known = {});

  // Whether it is a click, unless Swapped() says otherwise in the end. `number` is the text's.
  bool Sort(std::string_view text, std::optional<double> number);
  bool Swapped() const;
  // Whether --positive names the click of the model's earlier runs.
  bool Repeats() const;
  // Whether Sort() has put the first label in the other class than it would without --positive.
  bool Reverses() const;
  // Whether it is a usual label, or one that the model knows. Any is, if it knows none.
  bool MayBe(std::string_view text) const;
  // The next file may write -1 where this one has 0.
  void EndFile();
  // Says which value is a click, unless that is plain, or throws if nothing tells.
  void Finish() const;
  // This run's labels, and the model's other one if this run had only one.
  std::vector<KnownLabel> Known() const;

 private:
  using Value = std::variant<double, std::string>;
  struct Class {
    Value value;
    std::string text;
    bool clicked;
  };

  static Value ValueOf(std::string_view text, std::optional<double> number);
  static bool IsNegative(const Value& value);
  bool AllUsual() const;
  std::optional<bool> ClickedBefore(const Value& value) const;
  bool AllKnown() const;

  std::optional<Value> positive_;
  std::vector<KnownLabel> known_;
  std::vector<Class> classes_;
  bool only_usual_ = false;
};

}  // namespace paceline
