#include "admin/status/status_wait.h"

#include <fmt/format.h>

#include "admin/process/poll.h"

namespace paceline {

pb::Status TryFetchStatus(Operator& connection) {
  try {
    return connection.FetchStatus(1s);
  } catch (const Unavailable& error) {
    pb::Status status;
    status.set_waiting_for(error.what());
    return status;
  }
}

pb::Status WaitForStatus(Operator& connection, std::string_view goal, Duration timeout,
                         const std::function<bool(const pb::Status&)>& done,
                         const std::function<void()>& between) {
  pb::Status status;
  const auto reached = [&] {
    if (between) between();
    status = TryFetchStatus(connection);
    return status.active() && done(status);
  };
  if (PollUntil(reached, timeout)) return status;
  throw Unavailable(
      fmt::format("waited {:.0f} s for {}{}{}", ToSeconds(timeout), goal,
                  status.waiting_for().empty() ? "" : ". The job says: ", status.waiting_for()));
}

}  // namespace paceline
