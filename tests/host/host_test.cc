// `paceline host` on one machine. tests/deploy has it on several.
#include <fmt/core.h>

#include <csignal>

#include "cluster/cli_test.h"
#include "runtime/config/certificate_expiry.h"
#include "runtime/config/files.h"
#include "runtime/config/founding.h"
#include "support/reissue.h"

namespace paceline {
namespace {

using testing::HasSubstr;

class HostCommand : public CliTest {
 protected:
  void SetUp() override {
    const uint64_t bits = RandomId();
    WritePrivateFile(scratch() / "hosts",
                     fmt::format("127.{}.{}.7", 1 + bits % 250, bits / 250 % 250));
    Succeed({"init", "--hosts", scratch() / "hosts", "--shards", "1", "--replicas", "1",
             "--data-dir", scratch() / "data"});
  }

  Process Start() const {
    return Process::Spawn(
        {.arguments = {PacelineProgram(), "host", "--job", job()}, .output = scratch() / "log"});
  }

  bool Logs(const std::string& text) const {
    return Eventually([&] { return ReadFile(scratch() / "log").find(text) != std::string::npos; });
  }

  pid_t PidOf(const std::string& node) const {
    const std::string line = "started " + node + " as process ";
    EXPECT_TRUE(Logs(line));
    const std::string log = ReadFile(scratch() / "log");
    return std::stoi(log.substr(log.rfind(line) + line.size()));
  }
};

TEST_F(HostCommand, RestartsWhatDiesAndOutlivesABadEditOfTheJobFile) {
  Process host = Start();
  Succeed({"found"});
  PushOne();
  const std::filesystem::path file = LoadJob(job()).file;
  const std::string text = ReadFile(file);
  WritePrivateFile(file, text + "nonsense");
  EXPECT_TRUE(Logs("cannot follow the changed job file"));
  WritePrivateFile(file, text);

  for (const char* node : {"etcd0", "shard0-a"}) kill(PidOf(node), SIGKILL);
  PushOne();
  ExpectCount(2);
  host.Signal(SIGTERM);
  EXPECT_EQ(host.Wait(), 0) << ReadFile(scratch() / "log");
  EXPECT_EQ(Paceline({"host", "--check"}).exit_code, 1);
}

TEST_F(HostCommand, RestartsARelayWithoutItsMember) {
  Process host = Start();
  Succeed({"found"});
  const pid_t member = PidOf("etcd0");
  const pid_t relay = PidOf("the relay of etcd0");
  kill(relay, SIGKILL);
  EXPECT_TRUE(Eventually([&] { return PidOf("the relay of etcd0") != relay; }));
  PushOne();
  EXPECT_EQ(PidOf("etcd0"), member);
  host.Signal(SIGTERM);
  EXPECT_EQ(host.Wait(), 0);
  EXPECT_NE(kill(PidOf("the relay of etcd0"), 0), 0);
}

TEST_F(HostCommand, FollowsAJobFileThatArrivesBeforeItsSecret) {
  Process host = Start();
  Succeed({"found"});
  PushOne();
  Job grown = LoadJob(job());
  const std::string& taken = grown.servers[0].address;
  grown.servers.push_back({{.name = "late",
                            .address = taken.substr(0, taken.rfind(':')) + ":7199",
                            .data_dir = scratch() / "data/late"}});
  const std::filesystem::path staged = scratch() / "staged";
  std::filesystem::create_directory(staged);
  const std::filesystem::path file = grown.file;
  const std::filesystem::path secret = grown.secret_file;
  grown.file = staged / "job.toml";
  grown.secret_file = staged / "secret";
  SaveJob(grown);

  remove(secret);
  rename(grown.file, file);
  EXPECT_TRUE(Logs("cannot follow the changed job file"));
  rename(grown.secret_file, secret);
  EXPECT_TRUE(Logs("started late"));
  host.Signal(SIGTERM);
  host.Wait();
}

TEST_F(HostCommand, ANewJobWaitsToBeFoundedAndTellsItsClients) {
  // With the key by which 0.7.0 let a job found itself.
  const std::filesystem::path file = LoadJob(job()).file;
  WritePrivateFile(file, fmt::format("created_at = {}\n{}", std::time(nullptr), ReadFile(file)));
  Process host = Start();
  const auto awaits_founding = testing::Matches(HasSubstr("`paceline found`"));
  EXPECT_TRUE(Eventually([&] { return awaits_founding(Paceline({"status"}).output); }));
  EXPECT_TRUE(Eventually([&] {
    try {
      connect(job(), "early", 1s);
      return false;
    } catch (const Unavailable& error) {
      return awaits_founding(error.what());
    }
  }));
  Succeed({"found"});
  PushOne();
  host.Signal(SIGTERM);
  host.Wait();
}

TEST_F(HostCommand, RefusesAStrangersNameAndWorkersCredentials) {
  ExpectRefusal({"host", "--name", "elsewhere"}, "the job has no node on elsewhere");
  Succeed({"credentials", scratch() / "workers"});
  EXPECT_THAT(RunToEnd({PacelineProgram(), "host", "--job", scratch() / "workers"}).output,
              HasSubstr("only worker credentials"));
  ExpectRefusal({"credentials", scratch() / "workers", "--host"}, "already holds a job file");
  ExpectRefusal({"credentials", job(), "--host"}, "already holds a job file");
}

TEST_F(HostCommand, AFolderForNewHostsSaysThatTheJobHasBeenFounded) {
  const auto is_handed_on = [&] {
    Succeed({"credentials", scratch() / "host", "--host"});
    return IsMarkedAsFounded(LoadJob(scratch() / "host"));
  };
  EXPECT_FALSE(is_handed_on());
  MarkAsFounded(LoadJob(job()));
  EXPECT_TRUE(is_handed_on());
}

TEST_F(HostCommand, WarnsOfACertificateUntilAUsableOneReplacesIt) {
  const TlsFiles files = LoadJob(job()).credentials.tls.value();
  Reissue(files.certificate, files.ca.parent_path(),
          [](X509* certificate) { X509_gmtime_adj(X509_getm_notAfter(certificate), 3600); });
  CertificateWatch watch(LoadJob(job()));
  EXPECT_THAT(Succeed({"status"}), HasSubstr("node.pem expires on"));

  const std::string old_key = ReadFile(files.key);
  Succeed({"certs"});
  const std::string new_key = ReadFile(files.key);
  WritePrivateFile(files.key, old_key);
  EXPECT_THAT(watch.Warnings(), testing::ElementsAre(HasSubstr("node.pem expires on")));
  WritePrivateFile(files.key, new_key);
  EXPECT_THAT(watch.Warnings(), testing::IsEmpty());
}

}  // namespace
}  // namespace paceline
