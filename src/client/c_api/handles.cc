#include "client/c_api/handles.h"

#include "core/base/per_thread.h"

namespace paceline::c_api {
namespace {

std::string& LastError() { return PerThread<std::string, struct ErrorTag>(); }

paceline_result Fail(paceline_result result, const std::exception& error) {
  LastError() = error.what();
  return result;
}

}  // namespace

paceline_result Guard(const std::function<void()>& call) {
  try {
    call();
    return PACELINE_OK;
  } catch (const InvalidArgument& error) {
    return Fail(PACELINE_INVALID_ARGUMENT, error);
  } catch (const Unavailable& error) {
    return Fail(PACELINE_UNAVAILABLE, error);
  } catch (const StepDropped& error) {
    return Fail(PACELINE_STEP_DROPPED, error);
  } catch (const PushRefused& error) {
    return Fail(PACELINE_PUSH_REFUSED, error);
  } catch (const Replaced& error) {
    return Fail(PACELINE_REPLACED, error);
  } catch (const Stopped& error) {
    return Fail(PACELINE_STOPPED, error);
  } catch (const SnapshotLost& error) {
    return Fail(PACELINE_SNAPSHOT_LOST, error);
  } catch (const Interrupted& error) {
    return Fail(PACELINE_INTERRUPTED, error);
  } catch (const std::exception& error) {
    return Fail(PACELINE_ERROR, error);
  }
}

std::vector<Query> Queries(const paceline_rows* rows, size_t count) {
  std::vector<Query> queries;
  for (const paceline_rows& in : std::span(rows, count)) {
    queries.push_back({in.table->object, {in.keys, in.key_count}});
  }
  return queries;
}

std::vector<Update> Updates(const paceline_rows* rows, size_t count,
                            const std::shared_ptr<const void>& owner) {
  std::vector<Update> updates;
  for (const paceline_rows& in : std::span(rows, count)) {
    updates.push_back(
        {in.table->object, {in.keys, in.key_count}, {in.values, in.value_count}, owner});
  }
  return updates;
}

}  // namespace paceline::c_api

const char* paceline_version() { return PACELINE_VERSION; }
const char* paceline_last_error() { return paceline::c_api::LastError().c_str(); }
void paceline_set_interrupt_check(bool (*check)()) { paceline::set_interrupt_check(check); }
void paceline_free(void* handle) { delete static_cast<paceline::c_api::Handle*>(handle); }
