paceline_test(formats paceline_client paceline_host paceline_test_support)
target_compile_definitions(formats_test PRIVATE STORED_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}")
