// A model's rows hold a random number from their declaration on, under a key of its own. It tells
// them from the rows of an earlier model of that name, which the job's passes outlive. Nobody
// pushes to that key, so it may expire, and the record of the model's columns has a copy.
#pragma once

#include <array>
#include <string>

#include "apps/train/train_options.h"

namespace paceline {

using Life = std::array<float, kRowWidth>;

Life DrawLife();
Life ReadLife(const TrainOptions& options);
// The rows get that number unless they exist.
Table DeclareRows(Worker& worker, const TrainOptions& options, const Life& life);
// For the passes of these rows over the data with this digest.
std::string FingerprintOf(const std::string& digest, const Life& life);
// Throws the refusal of a model that lacks what the job has trained it on.
[[noreturn]] void RefuseDroppedModel(const TrainOptions& options);

}  // namespace paceline
