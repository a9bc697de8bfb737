paceline_library(process paceline_config absl::cleanup)
