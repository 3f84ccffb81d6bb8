#include "passphrase/command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/descriptor.h"

namespace pledger::passphrase {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxOutputBytes = 4 << 10;

tl::unexpected<Error> command_failed(const std::string& how) {
  return fail("command_failed", "the passphrase's command " + how);
}

// A service's user often owns its configuration, and must not get root to run what it likes.
Result<> check_may_run(const config::Command& command) {
  if (::geteuid() != 0 || command.named_in.empty()) return {};
  for (const std::filesystem::path& path : {command.named_in, command.named_in.parent_path()}) {
    if (struct stat facts{}; ::stat(path.c_str(), &facts) == 0 && facts.st_uid == 0) continue;
    return fail("wrong_user",
                fmt::format("{} is another user's, so root does not run its `passphrase_command`: "
                            "run this again with `sudo -u` and that user",
                            path.string()));
  }
  return {};
}

// It gets a group of its own, so that all that it has started can be ended.
Result<pid_t> start(const config::Command& command, int output) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);

  std::array<std::string, 3> words{"sh", "-c", command.line};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t id = 0;
  const int error = posix_spawn(&id, "/bin/sh", &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return id;
  return command_failed("cannot start: " + std::generic_category().message(error));
}

// Adds what is there now, and waits a moment if nothing is.
void read_some(int input, std::string& output) {
  constexpr std::chrono::milliseconds kMoment{2};
  std::array<char, kMaxOutputBytes + 1> buffer{};
  pollfd waiting{input, POLLIN, 0};
  const ssize_t count =
      ::poll(&waiting, 1, 0) > 0 ? ::read(input, buffer.data(), buffer.size()) : 0;
  count > 0 ? (void)output.append(buffer.data(), count) : std::this_thread::sleep_for(kMoment);
}

}  // namespace

Result<std::string> output_of(const config::Command& command, std::chrono::milliseconds patience) {
  PLEDGER_TRY(check_may_run(command));
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return command_failed("got no pipe");
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  const Result<pid_t> id = start(command, writing.get());
  PLEDGER_TRY(id);

  // Its exit is the end, since an agent that it has started may keep the pipe open.
  const Clock::time_point deadline = Clock::now() + patience;
  std::string output;
  int status = -1;
  while (::waitpid(*id, &status, WNOHANG) == 0) {
    read_some(reading.get(), output);
    if (output.size() <= kMaxOutputBytes && Clock::now() < deadline) continue;
    ::kill(-*id, SIGKILL);
    ::waitpid(*id, nullptr, 0);
    return command_failed(output.size() > kMaxOutputBytes ? "printed too much"
                                                          : "did not end in time");
  }
  read_some(reading.get(), output);
  if (status == 0) return output;
  return command_failed(WIFEXITED(status) ? fmt::format("exited with {}", WEXITSTATUS(status))
                                          : "was killed");
}

}  // namespace pledger::passphrase
