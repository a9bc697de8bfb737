#include "admin/cli/action.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "core/base/time.h"

namespace paceline {

pb::Outcome ActionOptions::Run(Operator& connection, pb::Command command) const {
  command.set_author(Author());
  // A coordinator would only hang up on it, again and again.
  if (!pb::Command().ParseFromString(command.SerializeAsString())) {
    throw InvalidArgument("each name in this command must be valid UTF-8");
  }
  return connection.Run(std::move(command), FromSeconds(timeout));
}

std::string Author() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), host.size() - 1);
  const passwd* user = getpwuid(getuid());
  return fmt::format("{}@{}", user != nullptr ? user->pw_name : std::to_string(getuid()),
                     host.data());
}

}  // namespace paceline
