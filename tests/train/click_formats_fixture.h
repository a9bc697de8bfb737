#pragma once

#include "apps/train/file_log.h"
#include "train/data_file_fixture.h"

namespace paceline {

class ClickFormatsTest : public DataFileTest {
 protected:
  std::vector<float> Weights(std::string_view text, const ColumnOptions& options = {}) const {
    Batch batch;
    const FileLog log(std::vector{Write(text)}, options, {.last = 0});
    log.Load({0, log.training_size()}, batch);
    std::vector<float> weights(batch.size());
    for (size_t i = 0; i < batch.size(); ++i)
      weights[i] = batch.clicked(i) ? batch.weight(i) : -batch.weight(i);
    return weights;
  }

  // For a run that follows one on `trained`.
  ColumnOptions After(std::string_view trained, const ColumnOptions& options = {}) const {
    return {.earlier = FileLog(std::vector{Write(trained)}, options, {.last = 0}).reading().data};
  }

  // The features of each row of `text`, for a model that was trained on `trained`.
  std::vector<std::vector<Feature>> Scored(std::string_view trained, std::string_view text,
                                           const ColumnOptions& options = {},
                                           ColumnOptions scoring = {}) const {
    const Reading reading = FileLog(std::vector{Write(trained)}, options).reading();
    scoring.scoring = true;
    scoring.trained = reading.data.layout;
    scoring.known_labels = reading.labels;
    scoring.earlier = {.has_indices = reading.data.has_indices,
                       .decimal_marks = reading.data.decimal_marks};
    std::vector<std::vector<Feature>> rows;
    for (const Example& example : Parse(text, scoring)) rows.push_back(example.second);
    return rows;
  }

  std::string ScoringError(std::string_view trained, std::string_view text,
                           const ColumnOptions& options = {},
                           const ColumnOptions& scoring = {}) const {
    try {
      Scored(trained, text, options, scoring);
    } catch (const InvalidArgument& error) {
      return error.what();
    }
    return "no error";
  }

  // The digest of the last of some days' files. Only the first day has `options`.
  uint64_t LastDay(std::initializer_list<std::string> days, ColumnOptions options = {}) const {
    uint64_t digest = 0;
    for (const std::string& text : days) {
      const FileLog log(std::vector{Write(text)}, options, {.last = 0});
      options = {.earlier = log.reading().data};
      digest = log.digest();
    }
    return digest;
  }
};

}  // namespace paceline
