#include "process/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/files.h"
#include "net/event_loop.h"

namespace pledger::process {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

struct Stat {
  bool ended = false;
  std::string started;
};

// See proc(5). A first thread can be a zombie while others still hold the files and ports.
std::optional<Stat> stat_of(int id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", id)), line);
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(line.substr(name_end + 2), ' ');
  constexpr size_t kState = 0, kThreads = 17, kStartTime = 19;
  if (fields.size() <= kStartTime) return std::nullopt;
  return Stat{fields[kState] == "Z" && fields[kThreads] == "1", fields[kStartTime]};
}

std::vector<char*> arguments_of(std::vector<std::string>& command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  return arguments;
}

// Returns 0 or an errno. The child inherits no open file and no blocked signal, and has its own
// session, so that Ctrl-C reaches only us and we stop it in good order.
int spawn_isolated(std::vector<std::string> command, const fs::path& log, pid_t& id) {
  const std::vector<char*> arguments = arguments_of(command);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);

  const int error = posix_spawnp(&id, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

// Linux sends the parent-death signal when the thread that spawned ends, so this one lasts.
net::EventLoop& spawning_thread() {
  static net::EventLoop loop("spawn");
  return loop;
}

}  // namespace

Result<Process> Process::spawn(const std::vector<std::string>& command, const fs::path& log,
                               Tie tie) {
  std::vector<std::string> whole;
  if (tie == Tie::dies_with_us) whole = {"setpriv", "--pdeathsig", "KILL", "--"};
  whole.insert(whole.end(), command.begin(), command.end());
  pid_t id = 0;
  int error = 0;
  spawning_thread().call([&] { error = spawn_isolated(whole, log, id); });
  if (error != 0) {
    return fail("cannot_start", fmt::format("cannot start {} with its log at {}: {}", whole.front(),
                                            log.string(), std::generic_category().message(error)));
  }
  return Process(id, stat_of(id).value_or(Stat{}).started);
}

std::optional<Process> Process::load(const fs::path& file) {
  int id = 0;
  std::string started;
  if (!(std::ifstream(file) >> id >> started)) return std::nullopt;
  return Process(id, started);
}

Result<> Process::save(const fs::path& file) const {
  return write_file(file, as_bytes(fmt::format("{}\n{}\n", id_, started_)));
}

bool Process::is_alive() const {
  const auto stat = stat_of(id_);
  if (!stat || stat->started != started_) return false;
  if (stat->ended) ::waitpid(id_, nullptr, WNOHANG);  // In case it is our child.
  return !stat->ended;
}

void Process::signal(int number) const {
  if (is_alive()) ::kill(id_, number);
}

bool Process::await_end(Clock::time_point deadline) const {
  while (is_alive()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

void Process::kill() const {
  signal(SIGKILL);
  await_end(Clock::time_point::max());
}

Error become(std::vector<std::string> command) {
  ::execvp(command.front().c_str(), arguments_of(command).data());
  return {"cannot_start", fmt::format("cannot start {}: {}", command.front(),
                                      std::generic_category().message(errno))};
}

std::string end_of_log(const fs::path& log) {
  constexpr std::streamoff kBytes = 2000;
  std::ifstream in(log, std::ios::ate);
  std::string text;
  if (in.tellg() > kBytes) {
    std::getline(in.seekg(-kBytes, std::ios::end), text);  // Part of a line.
  } else {
    in.seekg(0);
  }
  return {std::istreambuf_iterator<char>(in), {}};
}

}  // namespace pledger::process
