paceline_library(checkpoint paceline_storage paceline_client paceline_process
                 nlohmann_json::nlohmann_json)
