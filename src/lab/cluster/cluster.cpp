#include "cluster/cluster.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <ranges>

#include "base/files.h"
#include "discovery/discovery.h"
#include "net/http_client.h"
#include "process/process.h"
#include "service/folder/folder.h"
#include "validator/server/member.h"

namespace pledger::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using process::Process;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kTimeToStop = 20s;

std::filesystem::path pid_file(const Layout& layout, Part part) {
  return layout.folder_of(part) / "pid";
}

std::optional<Process> find_process(const Layout& layout, Part part) {
  auto process = Process::load(pid_file(layout, part));
  return process && process->is_alive() ? process : std::nullopt;
}

void send_signal(const Layout& layout, Part part, int number) {
  if (const auto process = find_process(layout, part)) process->signal(number);
}

void stop_together(const Layout& layout, const std::vector<Part>& parts) {
  const auto deadline = Clock::now() + kTimeToStop;
  for (const Part part : parts) {
    send_signal(layout, part, SIGTERM);
    send_signal(layout, part, SIGCONT);
  }
  for (const Part part : parts) {
    const auto process = find_process(layout, part);
    if (process && !process->await_end(deadline)) process->kill();
  }
}

Result<net::Tls> tls_for(const Layout& layout, Part part) {
  if (part.kind == Kind::validator) return layout.validator_tls();
  if (part.kind == Kind::archive) return discovery::trust_anyone();
  if (part.kind == Kind::relay) return layout.member_tls("office");
  return read_text_file(layout.folder_of(part) / service::kAuthorityFile)
      .and_then([](const std::string& root) { return net::Tls::make({.roots_pem = {root}}); });
}

// A host answers on the port of its metrics, which has no TLS, and our own client speaks only that.
Result<net::HttpResponse> probe_host(const net::Address& host, const std::string& target,
                                     Duration timeout) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(timeout);
  stream.connect(host.host, std::to_string(host.plus(1).port));
  stream << "GET " << target << " HTTP/1.1\r\nHost: host\r\nConnection: close\r\n\r\n"
         << std::flush;
  net::HttpResponse response;
  std::string line;
  if (!(stream >> line >> response.status)) return fail("unreachable", "the host does not answer");
  while (std::getline(stream, line) && line != "\r") continue;
  std::getline(stream, line);
  response.body = to_bytes(as_bytes(line));
  return response;
}

// For the paths that answer with one line.
Result<net::HttpResponse> probe(const Layout& layout, Part part, const net::Tls& tls,
                                const std::string& target, Duration timeout) {
  const net::Address& address = layout.addresses().of(part.kind).at(part.index);
  return part.kind == Kind::host ? probe_host(address, target, timeout)
                                 : net::fetch(address, tls, {.target = target}, timeout);
}

// Waits for a member of a group whose /groupz satisfies `holds`, which also gets the member's id.
std::optional<Part> await_member(const Layout& layout, const std::vector<Part>& members,
                                 std::chrono::seconds limit,
                                 const std::function<bool(const nlohmann::json&, size_t)>& holds) {
  for (const auto deadline = Clock::now() + limit;; std::this_thread::sleep_for(kPollInterval)) {
    for (size_t id = 0; id < members.size(); ++id) {
      const auto response = tls_for(layout, members[id]).and_then([&](const net::Tls& tls) {
        return probe(layout, members[id], tls, "/groupz", 1s);
      });
      if (response && response->status == 200 && holds(nlohmann::json::parse(response->body), id))
        return members[id];
    }
    if (Clock::now() > deadline) return std::nullopt;
  }
}

bool leads(const nlohmann::json& status, size_t id) { return status.at("leader") == id; }

// Such a validator is not ready, but no wait would make it so. The wallets then say why.
bool serves_without_room(const net::Address& validator, const net::Tls& tls) {
  const auto response = net::fetch(validator, tls, {.target = "/v1/status"}, 2s);
  if (!response || response->status != 200) return false;
  const auto status = nlohmann::json::parse(response->body);
  return status.value("serving", false) && status.value("disk_low", false);
}

// The layout's set may be from before a change, so this goes by what the validator has saved.
bool knows_it_was_removed(const Layout& layout, Part part) {
  if (part.kind != Kind::validator) return false;
  const auto config = config::load<validator::Config>(layout.config_of(part));
  return config && std::ranges::any_of(validator::set_files(*config), [&](const auto& file) {
           const ledger::SharedSet set = discovery::load_set(layout.charter(), file);
           return part.index < set->ever().size() && !set->is_member(part.index);
         });
}

}  // namespace

Cluster::Cluster(Layout layout, RunOptions options)
    : layout_(std::move(layout)), options_(std::move(options)) {
  if (!options_.program.empty()) return;
  const auto self = std::filesystem::read_symlink("/proc/self/exe");
  const auto beside = self.parent_path() / "pledger";
  options_.program = exists(beside) ? beside : self;
}

Cluster::~Cluster() {
  if (!options_.detached) stop();
}

// One kind at a time, so that each finds what it depends on at its first try.
Result<> Cluster::start(std::chrono::seconds limit) {
  for (const Kind kind : kKinds) {
    for (const Part part : layout_.parts(kind)) PLEDGER_TRY(start(part));
    for (const Part part : layout_.parts(kind)) {
      Result<> ready = await_ready(part, limit);
      if (!ready && !knows_it_was_removed(layout_, part)) return ready;
    }
  }
  return {};
}

void Cluster::stop() {
  for (const Kind kind : kKinds | std::views::reverse) stop_together(layout_, layout_.parts(kind));
}

Result<> Cluster::start(Part part) {
  if (pid_of(part)) return {};
  std::vector<std::string> command;
  if (options_.prefix_of) command = options_.prefix_of(part);
  command.push_back(options_.program);
  if (part.kind == Kind::host && options_.delay_provers > 0) {
    command.insert(command.end(),
                   {"bench", "host", fmt::format("--delay-provers={}", options_.delay_provers)});
  } else {
    command.insert(command.end(), {std::string(to_string(part.kind)), "run"});
  }
  command.insert(command.end(), {"--config", layout_.config_of(part)});
  const auto process =
      Process::spawn(command, layout_.log_of(part),
                     options_.detached ? process::Tie::detached : process::Tie::dies_with_us);
  PLEDGER_TRY(process);
  return process->save(pid_file(layout_, part)).or_else([&](const Error&) { process->kill(); });
}

Result<> Cluster::await_ready(Part part, std::chrono::seconds limit) const {
  const auto tls = tls_for(layout_, part);
  PLEDGER_TRY(tls);
  const auto failed = [&](std::string_view how) {
    return fail("not_ready", fmt::format("{} {}. Its log ends:\n{}", layout_.name_of(part), how,
                                         process::end_of_log(layout_.log_of(part))));
  };
  const net::Address& address = layout_.addresses().of(part.kind).at(part.index);
  for (const auto deadline = Clock::now() + limit; Clock::now() < deadline;) {
    if (!pid_of(part)) return failed("is not running");
    const auto response = probe(layout_, part, *tls, "/readyz", 2s);
    if (response && response->status == 200) return {};
    if (knows_it_was_removed(layout_, part)) return failed("has been removed");
    if (part.kind == Kind::validator && serves_without_room(address, *tls)) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
  return failed("is still not ready");
}

void Cluster::stop(Part part) { stop_together(layout_, {part}); }

void Cluster::kill(Part part) {
  if (const auto process = find_process(layout_, part)) process->kill();
}

void Cluster::pause(Part part) { send_signal(layout_, part, SIGSTOP); }

void Cluster::resume(Part part) { send_signal(layout_, part, SIGCONT); }

std::optional<int> Cluster::pid_of(Part part) const {
  const auto process = find_process(layout_, part);
  return process ? std::optional(process->id()) : std::nullopt;
}

status::Survey Cluster::survey() const {
  return status::take_survey(layout_.validators(), layout_.addresses().validators,
                             layout_.validator_tls());
}

Result<Part> Cluster::leader(std::chrono::seconds limit) const {
  for (const auto deadline = Clock::now() + limit;; std::this_thread::sleep_for(kPollInterval)) {
    const status::Survey found = survey();
    if (const auto* leading = found.leader()) return Part{Kind::validator, leading->id};
    if (Clock::now() > deadline) return fail("no_leader", "nobody leads:\n" + to_text(found));
  }
}

Result<Part> Cluster::wallet_leader(const std::string& party, std::chrono::seconds limit) const {
  if (const auto found = await_member(layout_, layout_.wallets_of(party), limit, leads))
    return *found;
  return fail("no_leader", "no member leads the group of " + party);
}

Result<Part> Cluster::host_leader(std::chrono::seconds limit) const {
  const std::vector<Part> machines = layout_.parts(Kind::host);
  if (machines.size() == 1) return machines.front();
  if (const auto found = await_member(layout_, machines, limit, leads)) return *found;
  return fail("no_leader", "no member leads the host's group");
}

Result<> Cluster::await_hosts_margin(std::chrono::seconds limit) const {
  const std::vector<Part> machines = layout_.parts(Kind::host);
  const auto is_whole = [](const nlohmann::json& status, size_t id) {
    return leads(status, id) && status.at("may_fail") == 1 && status.at("cannot_open_at").empty() &&
           status.at("fetching_at").empty();
  };
  if (machines.size() <= 1 || await_member(layout_, machines, limit, is_whole)) return {};
  return fail("not_ready", "the host's machines have not all fetched their stores");
}

Result<> Cluster::await_light_feed(std::chrono::seconds limit) const {
  constexpr std::string_view kGauge = "\npledger_validator_cache_end_position ";
  const auto deadline = Clock::now() + limit;
  const status::Survey found = survey();
  for (const Result<status::Standing>& validator : found.validators) {
    PLEDGER_TRY(validator);
    for (double cached = 0; cached < validator->position;) {
      if (Clock::now() > deadline) return fail("not_ready", "the cache of rows is still not full");
      std::this_thread::sleep_for(kPollInterval);
      const auto response = net::fetch(layout_.addresses().validators.at(validator->id),
                                       layout_.validator_tls(), {.target = "/metrics"});
      PLEDGER_TRY(response);
      const std::string_view text = as_text(response->body);
      cached = std::stod(std::string(text.substr(text.find(kGauge)).substr(kGauge.size())));
    }
  }
  return {};
}

Result<> Cluster::await_coding(std::chrono::seconds patience) const {
  std::pair<uint64_t, uint64_t> reached;
  for (auto deadline = Clock::now() + patience;; std::this_thread::sleep_for(5 * kPollInterval)) {
    const status::Survey found = survey();
    const status::Standing* leading = found.leader();
    bool is_done = leading != nullptr;
    std::pair<uint64_t, uint64_t> progress;
    for (const Result<status::Standing>& one : found.validators) {
      if (!one) continue;
      is_done = is_done && !one->coding && one->coded_through == leading->coded_through;
      progress = {progress.first + one->coded_through, progress.second + one->shards_missing};
    }
    if (is_done) return {};
    if (std::exchange(reached, progress) != progress) deadline = Clock::now() + patience;
    if (Clock::now() > deadline) {
      return fail("not_coded", "old history is not being coded:\n" + to_text(found));
    }
  }
}

}  // namespace pledger::cluster
