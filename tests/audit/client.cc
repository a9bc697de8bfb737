// The C++ twin of client.py, with the same arguments, marks and record.
#include <paceline/paceline.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <set>
#include <thread>

namespace {

using Json = nlohmann::json;
using Seconds = std::chrono::duration<double>;
using Status = paceline::Ticket::Status;

constexpr size_t kWidth = 16, kSpread = 64, kDim = kSpread * kWidth, kRows = 24, kDenseRows = 48;
constexpr size_t kCells = 24, kPassItems = 600, kLanes = 8, kExpireAfter = 50, kMinCount = 3;
constexpr size_t kLargeRows = 1024, kBlocks = 6, kBlock = kLanes * kLanes;
constexpr double kClipNorm = 8000;
constexpr Seconds kTimeout{1};

std::atomic<bool> stopping = false;

double Now() { return Seconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

Json OrNull(std::optional<int64_t> bound) { return bound ? Json(*bound) : Json(); }

std::vector<uint64_t> Keys(uint64_t first, size_t count) {
  std::vector<uint64_t> keys(count);
  std::iota(keys.begin(), keys.end(), first);
  return keys;
}

class Client {
 public:
  Client(const char* path, int lane, uint64_t life, const std::string& config)
      : file_(path),
        lane_(lane),
        next_id_(life << 20),
        random_(life),
        host_group_(
            config.find("hosts") == std::string::npos ? "" : "host" + std::to_string(lane / 2 % 2)),
        bf16_(config.find("bf16") != std::string::npos),
        previews_(config.find("previews") != std::string::npos),
        clipped_(config.find("clipped") != std::string::npos),
        added_rows_(Keys(0, config.find("large") == std::string::npos ? kRows : kLargeRows)) {}

  void Record(const char* event, Json fields = Json::object()) {
    fields.update({{"event", event}, {"at", Now()}});
    file_ << fields.dump() + "\n" << std::flush;
  }

  void Observe(const std::string& job) {
    paceline::Observer observer = paceline::observe(job);
    added_ = Patiently("table", [&] { return observer.table("added", kTimeout); });
    descended_ = Patiently("table", [&] { return observer.table("descended", kTimeout); });
    dense_ = Patiently("table", [&] { return observer.table("dense", kTimeout); });
    tower_ = Patiently("table", [&] { return observer.table("tower", kTimeout); });
    while (!stopping) {
      Read([&] { return observer.read(queries_, kTimeout); });
      std::this_thread::sleep_for(Seconds(0.03));
    }
  }

  void Work(const std::string& job, const std::string& style) {
    paceline::Worker worker = Patiently("connect", [&] {
      return paceline::connect(job, "w" + std::to_string(lane_), kTimeout, {host_group_});
    });
    Record("joined", {{"cursor", worker.cursor().value_or("")}});
    Patiently("declare", [&] {
      added_ = worker.sparse("added", kDim, {.bf16 = bf16_}, kTimeout);
      const paceline::TableOptions descent{
          .optimizer = paceline::SGD{1}, .age_aware = false, .bf16 = bf16_};
      const auto counting = clipped_ ? paceline::TableOptions{.bf16 = bf16_} : descent;
      descended_ = worker.sparse("descended", kDim, counting, kTimeout);
      dense_ = worker.dense("dense", kDenseRows * kDim, {.bf16 = bf16_}, kTimeout);
      tower_ = worker.dense("tower", kDenseRows * kDim, counting, kTimeout);
      admitted_ = worker.sparse("admitted", 1, {.bf16 = bf16_, .min_count = kMinCount}, kTimeout);
      steps_ = worker.sparse("steps", 1, {.bf16 = bf16_}, kTimeout);
      rated_ = worker.sparse("rated", 1, descent, kTimeout);
      fleeting_ =
          worker.sparse("fleeting", 1, {.expire_after = kExpireAfter, .bf16 = bf16_}, kTimeout);
      adapted_ =
          worker.sparse("adapted", kLanes,
                        {.optimizer = paceline::Adam{}, .bf16 = bf16_, .average = 0.9}, kTimeout);
      const paceline::TableOptions shampoo{.optimizer = paceline::Shampoo{.block = kLanes},
                                           .bf16 = bf16_,
                                           .shape = {kBlocks * kLanes, kLanes}};
      curved_ = worker.dense("curved", kBlocks * kBlock, shampoo, kTimeout);
    });
    for (int number = 0; !stopping;) {
      const paceline::Pass pass{"pass" + std::to_string(number), kPassItems, 6, 0, "marks"};
      std::optional<paceline::Step> step = Patiently("begin", [&] {
        if (style == "pass") return worker.next(pass, {.timeout = kTimeout});
        return std::optional(style == "begin" ? worker.begin(kTimeout)
                                              : worker.next({.timeout = kTimeout}));
      });
      if (step) {
        TakeStep(worker, *step, style == "pass" ? pass.name : "");
      } else {
        Record("pass_done", {{"stream", pass.name}});
        ++number;
      }
    }
    Drain();
    Patiently("close", [&] { worker.close(kTimeout); });
    Record("left", {{"cursor", worker.cursor().value_or("")}});
  }

 private:
  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }

  template <typename Call>
  std::invoke_result_t<Call> Patiently(const char* name, Call call) {
    for (;;) {
      const double began = Now();
      try {
        return call();
      } catch (const paceline::Unavailable& error) {
        Record("timeout", {{"began", began}, {"call", name}, {"text", error.what()}});
        Poll();
      }
    }
  }

  void Poll() {
    std::erase_if(pending_, [&](const auto& entry) {
      const Status state = entry.second.state();
      if (state == Status::kPending) return false;
      Record(state == Status::kSaved ? "saved" : "dropped", {{"step", entry.first}});
      return true;
    });
  }

  void Drain() {
    while (!pending_.empty()) {
      const auto [id, ticket] = *pending_.begin();
      try {
        Patiently("wait", [&ticket = ticket] { ticket.wait(kTimeout); });
        Record("saved", {{"step", id}});
      } catch (const paceline::StepDropped&) {
        Record("dropped", {{"step", id}});
      }
      pending_.erase(id);
    }
  }

  template <typename Call>
  void Read(Call call, bool preview = false) {
    const double began = Now();
    const paceline::Read read = Patiently("read", call);
    Json rows;
    for (const paceline::Query& query : queries_) {
      std::set<std::vector<float>> distinct;
      for (auto rest = read[query.table]; !rest.empty(); rest = rest.subspan(kDim)) {
        std::vector<float> row(kWidth);
        for (size_t at = 0; at < kDim; ++at) row[at % kWidth] += rest[at];
        distinct.insert(row);
      }
      rows[query.table.name] = distinct;
    }
    Json previewed = Json::object();
    for (const char* table : {"descended", "tower"}) {
      if (!read.previewed()) break;
      previewed[table] = rows[table];
      rows.erase(table);
    }
    Record("read", {{"began", began},
                    {"clock", read.clock()},
                    {"bound", OrNull(read.bound())},
                    {"min_clock", read.min_clock()},
                    {"version", read.version()},
                    {"asked", preview},
                    {"preview", previewed},
                    {"rows", rows}});
  }

  void TakeStep(paceline::Worker& worker, paceline::Step& step, const std::string& stream) {
    Record("begin", {{"clock", step.clock()}, {"bound", OrNull(step.bound())}});
    Poll();
    const bool reuses = lane_ % 2 == 1 && !previews_;
    const bool cached = reuses && Chance(0.6);
    const bool preview = !reuses && Chance(previews_ ? 0.95 : 0.6);
    Read([&] { return step.read(queries_, {cached, kTimeout, preview}); }, preview);
    if (previews_ && Chance(0.15))  // No preview may show in this one.
      Read([&] { return step.read(queries_, {lane_ % 2 == 1, kTimeout}); });
    if (reuses && Chance(0.3)) worker.prefetch(queries_);
    std::vector<uint64_t> items;
    for (int part = 0; part < 3 && (part == 0 || !step.out_of_time()); ++part) {
      if (!stream.empty()) {
        for (const paceline::Range& range : step.take(2)) {
          for (uint64_t item = range.begin; item < range.end; ++item) items.push_back(item);
        }
      }
      std::this_thread::sleep_for(Seconds(1e-4 * (random_() % (lane_ == 5 ? 300 : 60))));
    }
    Push(step, stream, items);
    Poll();
    if (Chance(0.1)) Drain();
  }

  std::vector<float> Marks(size_t rows, float sign, uint64_t id, int token) const {
    std::vector<float> values(rows * kDim);
    for (size_t at = id % kSpread * kWidth + 2 * lane_; at < values.size(); at += kDim) {
      values[at] = sign;
      values[at + 1] = sign * token;
    }
    return values;
  }

  void Push(paceline::Step& step, const std::string& stream, const std::vector<uint64_t>& items) {
    const uint64_t id = next_id_++;
    const int largest = bf16_ || previews_ ? 5 : 1000;
    const float sign = clipped_ ? 1 : -1;
    const int token = std::uniform_int_distribution(-largest, largest)(random_);
    const std::string cursor = std::to_string(id);
    const auto dense = std::make_shared<std::vector<float>>(Marks(kDenseRows, 1, id, token));
    const std::vector<uint64_t> cells = Keys(id * kCells, kCells);
    std::vector<float> gradients(kRows * kLanes);
    for (size_t at = lane_; at < gradients.size(); at += kLanes) gradients[at] = token;
    std::vector<float> blocks(kBlocks * kBlock);
    for (size_t at = lane_ * kLanes + id % kLanes; at < blocks.size(); at += kBlock)
      blocks[at] = token;
    Record("push", {{"step", id},
                    {"token", token},
                    {"cursor", cursor},
                    {"stream", stream},
                    {"items", items},
                    {"clipped", clipped_}});
    pending_.emplace(
        id, step.push({{added_, added_rows_, Marks(added_rows_.size(), 1, id, token)},
                       {tower_, {}, Marks(kDenseRows, sign, id, token)},
                       {admitted_, Keys(step.clock() * kCells, kCells), std::vector(kCells, 1.F)},
                       {descended_, rows_, Marks(kRows, sign, id, token)},
                       {dense_, {}, *dense, Chance(0.5) ? dense : nullptr},
                       {steps_, cells, std::vector(kCells, 1.F)},
                       {rated_, cells, std::vector(kCells, -1.F)},
                       {fleeting_, cells, std::vector(kCells, 1.F)},
                       {curved_, {}, blocks},
                       {adapted_, rows_, gradients}},
                      {.examples = items.empty() ? std::nullopt : std::optional(items.size()),
                       .cursor = cursor,
                       .clip_norm = clipped_ ? kClipNorm : 0}));
  }

  std::ofstream file_;
  int lane_;
  uint64_t next_id_;
  std::mt19937 random_;
  std::string host_group_;
  bool bf16_, previews_, clipped_;
  const std::vector<uint64_t> added_rows_;
  std::map<uint64_t, paceline::Ticket> pending_;
  paceline::Table added_, descended_, dense_, tower_, admitted_, steps_, rated_, fleeting_,
      adapted_, curved_;
  const std::vector<uint64_t> rows_ = Keys(0, kRows);
  const std::vector<paceline::Query> queries_ = {
      {added_, added_rows_}, {descended_, rows_}, {dense_}, {tower_}};
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 7) return 2;
  std::signal(SIGTERM, [](int) { stopping = true; });
  const std::string style = argv[3];
  Client client(argv[2], std::stoi(argv[4]), std::stoull(argv[5]), argv[6]);
  try {
    style == "observe" ? client.Observe(argv[1]) : client.Work(argv[1], style);
  } catch (const paceline::Replaced&) {
    client.Record("replaced");
  }
}
