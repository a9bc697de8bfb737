// Keeps a rotation from removing the checkpoint of a rollback, where locks are missing or do not
// reach other machines. Each puts up a notice beside the checkpoint, and only then looks for the
// other's, so at least one of them gives way.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace paceline {

// A folder named CHECKPOINT.KIND-RANDOM. It goes with this object if it is empty.
class Notice {
 public:
  static constexpr std::string_view kRollback = "rollback";
  static constexpr std::string_view kRemoval = "removal";

  // `kind` begins with one of the above.
  Notice(const std::filesystem::path& checkpoint, std::string_view kind);
  Notice(const Notice&) = delete;
  Notice& operator=(const Notice&) = delete;
  ~Notice();

  const std::filesystem::path& path() const { return path_; }

  static std::vector<std::filesystem::path> Find(const std::filesystem::path& checkpoint,
                                                 std::string_view kind);
  // Those whose checkpoints are gone.
  static std::vector<std::filesystem::path> LeftOverIn(const std::filesystem::path& series);

 private:
  const std::filesystem::path path_;
};

}  // namespace paceline
