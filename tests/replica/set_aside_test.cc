#include "nodes/replica/set_aside.h"

#include <gmock/gmock.h>

#include <set>

#include "admin/process/process.h"
#include "runtime/config/files.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::MatchesRegex;

class SettingAside : public testing::Test {
 protected:
  void Make(std::initializer_list<const char*> names) const {
    for (const char* name : names) {
      fs::create_directories((folder() / name).parent_path());
      WritePrivateFile(folder() / name, name);
    }
  }

  std::set<std::string> Files() const {
    std::set<std::string> names;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder())) {
      if (entry.is_regular_file()) names.insert(fs::relative(entry.path(), folder()));
    }
    return names;
  }

  const fs::path& folder() const { return temp_.path(); }

  TempFolder temp_;
};

TEST_F(SettingAside, LeavesOnlyASparesShardAndWhatWasSetAsideBefore) {
  Make({"1.log", "shard", "set-aside-3-4/snapshot"});
  SetAside(folder(), 7);
  EXPECT_THAT(Files(), ElementsAre("set-aside-3-4/snapshot",
                                   MatchesRegex("set-aside-7-[0-9]+/1.log"), "shard"));
}

TEST_F(SettingAside, IsFinishedAfterACrashAndOnlyOnce) {
  Make({"1.log", "setting-aside-7-8/snapshot"});
  FinishSettingAside(folder());
  Make({"2.log"});
  FinishSettingAside(folder());
  EXPECT_THAT(Files(), ElementsAre("2.log", "set-aside-7-8/1.log", "set-aside-7-8/snapshot"));
}

TEST_F(SettingAside, MovesNothingUnderAnotherProcess) {
  Make({"1.log", "setting-aside-7-8/snapshot"});
  const File other = OpenFolder(folder());
  other.Lock();
  EXPECT_THAT([&] { FinishSettingAside(folder()); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("is in use")));
  EXPECT_THAT(Files(), ElementsAre("1.log", "setting-aside-7-8/snapshot"));
}

}  // namespace
}  // namespace paceline
