#include "apps/train/files/labels.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "apps/train/files/cells.h"
#include "paceline/errors.h"

namespace paceline {

std::optional<double> UsualLabel(std::string_view text) {
  const std::optional<double> number = ParseNumber(text);
  if (number == 1.0 || number == 0.0 || number == -1.0) return number;
  const std::string word = Lowered(text);
  if (word == "true" || word == "yes") return 1;
  return word == "false" || word == "no" ? std::optional(0.0) : std::nullopt;
}

Labels::Labels(std::string_view positive, std::vector<KnownLabel> known)
    : known_(std::move(known)) {
  if (!positive.empty()) positive_ = ValueOf(positive, ParseNumber(positive));
}

Labels::Value Labels::ValueOf(std::string_view text, std::optional<double> number) {
  if (!number) number = UsualLabel(text);
  return number ? Value(*number) : Value(Lowered(text));
}

bool Labels::Sort(std::string_view text, std::optional<double> number) {
  const Value value = ValueOf(text, number);
  const auto known = std::ranges::find(classes_, value, &Class::value);
  if (known != classes_.end()) return known->clicked;
  const bool first = classes_.empty();
  const bool negative = IsNegative(value);
  bool clicked = first ? !negative : !classes_[0].clicked;
  std::string fault;
  if (IsMissing(text) && !positive_) {
    fault = "each example needs one";
  } else if (classes_.size() == 2 || (only_usual_ && !negative)) {
    fault = fmt::format("there are two classes already, one of them {}", classes_[0].text);
  } else if (!first && (positive_ ? clicked && value != positive_
                                  : value.index() != classes_[0].value.index())) {
    fault = fmt::format("another is {}: --positive must name that of a click", classes_[0].text);
  }
  if (!fault.empty())
    throw InvalidArgument(fmt::format("the label is {}, but {}", Excerpt(text), fault));
  if (positive_) clicked = value == positive_;
  return classes_.emplace_back(Class{value, Excerpt(text), clicked}).clicked;
}

bool Labels::Swapped() const {
  if (positive_) return false;
  if (AllKnown()) return ClickedBefore(classes_[0].value) != classes_[0].clicked;
  if (classes_.size() < 2) return false;
  const Value& click = classes_[classes_[0].clicked ? 0 : 1].value;
  const Value& other = classes_[classes_[0].clicked ? 1 : 0].value;
  // Of "spam" and "not spam", the longer is the denial.
  if (const auto* a = std::get_if<1>(&click), *b = std::get_if<1>(&other); a != nullptr) {
    if (a->ends_with(*b) || b->ends_with(*a)) return a->size() > b->size();
  }
  return click < other;
}

bool Labels::Repeats() const { return positive_ && ClickedBefore(*positive_) == true; }

bool Labels::Reverses() const {
  return !classes_.empty() && classes_[0].clicked == IsNegative(classes_[0].value);
}

bool Labels::MayBe(std::string_view text) const {
  return known_.empty() || UsualLabel(text) ||
         ClickedBefore(ValueOf(text, ParseNumber(text))).has_value();
}

bool Labels::IsNegative(const Value& value) { return value == Value(0.0) || value == Value(-1.0); }

bool Labels::AllUsual() const {
  return std::ranges::all_of(classes_, [](const Class& each) {
    return each.value == Value(each.clicked ? 1.0 : 0.0) || each.value == Value(-1.0);
  });
}

std::optional<bool> Labels::ClickedBefore(const Value& value) const {
  for (const auto& [text, clicked] : known_) {
    if (ValueOf(text, ParseNumber(text)) == value) return clicked;
  }
  return std::nullopt;
}

bool Labels::AllKnown() const {
  const auto is_known = [&](const Class& each) { return ClickedBefore(each.value).has_value(); };
  return !classes_.empty() && !only_usual_ && std::ranges::all_of(classes_, is_known) &&
         (classes_.size() == 1 ||
          ClickedBefore(classes_[0].value) != ClickedBefore(classes_[1].value));
}

std::vector<KnownLabel> Labels::Known() const {
  std::vector<KnownLabel> labels;
  for (const Class& each : classes_) {
    const auto* number = std::get_if<double>(&each.value);
    labels.push_back(
        {number != nullptr ? fmt::to_string(*number) : std::get<std::string>(each.value),
         each.clicked != Swapped()});
  }
  for (const KnownLabel& other : known_) {
    if (labels.size() == 1 && other.clicked != labels[0].clicked && other.text != labels[0].text)
      labels.push_back(other);
  }
  return labels;
}

void Labels::EndFile() {
  if (positive_ || classes_.size() < 2 || !AllUsual() || Swapped()) return;
  std::erase_if(classes_, [](const Class& each) { return !each.clicked; });
  only_usual_ = true;
}

void Labels::Finish() const {
  if (positive_ || AllKnown()) return;
  for (const Class& each : classes_) {
    if (ClickedBefore(each.value) != (each.clicked == Swapped())) continue;
    throw InvalidArgument(fmt::format(
        "the model has been trained with the label {} as {} click, and these labels say the "
        "opposite: --positive must name that of a click",
        each.text, each.clicked == Swapped() ? "a" : "no"));
  }
  if (AllUsual() && !Swapped()) return;
  if (classes_.size() == 1) {
    throw InvalidArgument(fmt::format("every label is {}, so --positive must name that of a click",
                                      classes_[0].text));
  }
  spdlog::info("the label {} counts as a click; --positive can name the other",
               classes_[classes_[0].clicked == Swapped() ? 1 : 0].text);
}

}  // namespace paceline
