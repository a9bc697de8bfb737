paceline_library(process paceline_job absl::cleanup)
