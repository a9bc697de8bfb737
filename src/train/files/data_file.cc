#include "train/files/data_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "paceline/errors.h"
#include "train/files/cells.h"
#include "train/files/line_reader.h"

namespace paceline {
namespace {

constexpr size_t kLinesToRecognise = 30;
constexpr size_t kLinesToPreview = 200;
constexpr size_t kLongestQuotedRow = 64 << 10;
constexpr std::string_view kFiller = " \t,;|\"";

class DataFile {
 public:
  DataFile(const std::string& path, const RowSink& sink) : path_(path), sink_(sink) {}

  void Read(const ColumnOptions& options) {
    LineReader reader(path_);
    std::vector<Line> head;
    while (head.size() < kLinesToPreview) {
      const std::optional<std::string_view> text = NextLine(reader);
      if (!text) break;
      if (head.empty() && text->find_first_not_of(kFiller) == std::string_view::npos) continue;
      head.push_back({std::string(*text), line_number_});
    }
    const std::span<const Line> rows = std::span(head).subspan(Recognise(head, options));
    std::vector<std::string_view> texts(rows.size());
    std::ranges::transform(rows, texts.begin(), &Line::text);
    parser_->Preview(texts);
    for (const Line& line : rows) Parse(line.text, line.number, reader);
    while (const auto text = NextLine(reader)) Parse(*text, line_number_, reader);
    line_number_ = open_row_.number;
    if (!open_row_.text.empty()) throw InvalidArgument("a quote is never closed");
    line_number_ = 0;
    if (rows_ == 0) throw InvalidArgument("there are no examples in it");
    parser_->Finish();
  }

  std::string Place() const {
    return line_number_ == 0 ? path_ : fmt::format("{}:{}", path_, line_number_);
  }

 private:
  struct Line {
    std::string text;
    uint64_t number = 0;
  };

  std::optional<std::string_view> NextLine(LineReader& reader) {
    line_number_ = reader.line_number() + 1;
    return reader.Next();
  }

  // Chooses the parser, and returns the index of the first line that is not a title.
  size_t Recognise(const std::vector<Line>& head, const ColumnOptions& options) {
    for (size_t i = 0; i < std::min(head.size(), kLinesToRecognise); ++i) {
      line_number_ = head[i].number;
      const std::string_view next = i + 1 < head.size() ? head[i + 1].text : std::string_view();
      if (!IsComment(head[i].text)) parser_ = RecogniseHeader(head[i].text, next, options);
      if (parser_) return SkipTitles(head, i);
      if (options.LabelMayComeFirst()) parser_ = RecogniseSparse(head[i].text);
      if (parser_ && options.DescribesFeatures()) {
        throw InvalidArgument("this is index:value data, which has no columns to name");
      }
      if (!parser_) parser_ = RecogniseCriteo(head[i].text, options);
      if (!parser_) parser_ = RecogniseBareTable(head[i].text, options);
      if (parser_) {
        // With no header to mark the start, a line that may be a damaged row must be reported.
        const auto first_row = std::ranges::find_if_not(head, IsTitle, &Line::text);
        return SkipTitles(head, std::min<size_t>(first_row - head.begin(), i));
      }
    }
    line_number_ = head.empty() ? 0 : head.front().number;
    if (head.empty()) throw InvalidArgument("the file is empty");
    throw InvalidArgument(fmt::format("{}; the line is {}", WhyUnrecognised(options.label),
                                      Excerpt(head.front().text)));
  }

  static std::string WhyUnrecognised(const std::string& label) {
    if (!label.empty()) return fmt::format("found no header with the column {}", Excerpt(label));
    return "found no header with a column \"label\" or \"click\" (--label names another, or gives "
           "its number), and this "
           "is not libsvm, libfm, libffm or Criteo's 40 columns either";
  }

  // Blank, a comment, or a few words that do not start like a label.
  static bool IsTitle(std::string_view text) {
    const size_t begin = text.find_first_not_of(kFiller);
    if (begin == std::string_view::npos || IsComment(text)) return true;
    text = text.substr(begin, text.find_last_not_of(kFiller) + 1 - begin);
    const auto marks = std::ranges::count_if(
        text, [](char c) { return std::string_view("\t,;|:").find(c) != std::string_view::npos; });
    return marks <= 1 && text.find_first_of("+-0123456789") != 0;
  }

  size_t SkipTitles(const std::vector<Line>& head, size_t titles) const {
    if (titles > 0) {
      spdlog::warn("{}: skipping the title above line {}", path_, head[titles].number);
    }
    return titles;
  }

  void Parse(std::string_view text, uint64_t number, const LineReader& reader) {
    if (!open_row_.text.empty()) {
      text = open_row_.text.append("\n").append(text);
      number = open_row_.number;
    }
    line_number_ = number;
    const RowParser::Outcome outcome = parser_->Parse(text, row_);
    if (outcome == RowParser::Outcome::kQuoteStillOpen) {
      if (text.size() > kLongestQuotedRow) throw InvalidArgument("a quote is never closed");
      open_row_ = {std::string(text), number};
      return;
    }
    open_row_.text.clear();
    if (!row_.doubt.empty()) spdlog::warn("{}: {}", Place(), std::exchange(row_.doubt, {}));
    if (outcome == RowParser::Outcome::kRow) {
      CheckTwoClasses();
      ++rows_;
      sink_(row_, reader.bytes_read());
    }
  }

  void CheckTwoClasses() {
    if (row_.label == 1) return;
    if (negative_label_.value_or(row_.label) != row_.label) {
      throw InvalidArgument("the labels include both 0 and -1, but there must be two classes");
    }
    negative_label_ = row_.label;
  }

  const std::string& path_;
  const RowSink& sink_;
  std::unique_ptr<RowParser> parser_;
  uint64_t line_number_ = 0;
  Line open_row_;  // A quoted cell may span lines.
  ParsedRow row_;
  uint64_t rows_ = 0;
  std::optional<int> negative_label_;
};

}  // namespace

void ReadDataFile(const std::string& path, const ColumnOptions& options, const RowSink& sink) {
  DataFile file(path, sink);
  try {
    file.Read(options);
  } catch (const InvalidArgument& error) {
    throw InvalidArgument(fmt::format("{}: {}", file.Place(), error.what()));
  }
}

}  // namespace paceline
