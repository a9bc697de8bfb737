# The shared libarchive comes first, for the writers that pack the tests' files.
paceline_test(train archive paceline_train paceline_test_support nlohmann_json::nlohmann_json)
