#pragma once

#include <set>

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

  KnowsFeature KnowledgeOf(std::string_view trained, const ColumnOptions& options = {}) const {
    std::set<uint64_t> met;
    for (const Example& example : Parse(trained, options)) {
      for (const Feature& feature : example.second) met.insert(feature.key);
    }
    return [met](std::span<const uint64_t> keys) {
      return std::ranges::any_of(keys, [&](uint64_t key) { return met.contains(key); });
    };
  }

  // For a run that follows one on `trained`.
  ColumnOptions After(std::string_view trained, const ColumnOptions& options = {}) const {
    return {.earlier = FileLog(std::vector{Write(trained)}, options, {.last = 0}).reading().data,
            .knows = KnowledgeOf(trained, options)};
  }

  // The features of each row of `text`, for a model that was trained on `trained`.
  std::vector<std::vector<Feature>> Scored(std::string_view trained, std::string_view text,
                                           const ColumnOptions& options = {}) const {
    const Reading reading = FileLog(std::vector{Write(trained)}, options).reading();
    const ColumnOptions scoring{.scoring = true,
                                .trained = reading.data.layout,
                                .known_labels = reading.labels,
                                .earlier = {.has_indices = reading.data.has_indices},
                                .knows = KnowledgeOf(trained, options)};
    std::vector<std::vector<Feature>> rows;
    for (const Example& example : Parse(text, scoring)) rows.push_back(example.second);
    return rows;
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
