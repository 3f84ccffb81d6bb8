#include "cli/output.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>
#include <system_error>

namespace pledger::cli {
namespace {

// A closed stream's number would go to the next file or socket, which would then get the output.
// Writes to what takes its place fail, as they would have.
void hold_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

// A network file system reports a failed write only when a descriptor is closed.
std::error_code finish_output() {
  if (std::fflush(stdout) != 0) return {errno, std::generic_category()};
  if (const int copy = ::dup(STDOUT_FILENO); copy >= 0 && ::close(copy) != 0) {
    return {errno, std::generic_category()};
  }
  return std::ferror(stdout) != 0 ? make_error_code(std::errc::io_error) : std::error_code();
}

}  // namespace

int with_output_checked(const std::function<int()>& command) {
  hold_closed_streams();
  std::error_code failure;
  try {
    const int code = command();
    failure = finish_output();
    if (!failure) return code;
  } catch (const std::system_error& error) {  // `fmt::print` throws it.
    if (std::ferror(stdout) == 0 && std::ferror(stderr) == 0) throw;
    failure = error.code();
  }
  const std::string message = "pledger: the output could not be written: " + failure.message() +
                              ". Whatever the command changed stays changed.\n";
  std::fputs(message.c_str(), stderr);
  return 1;
}

}  // namespace pledger::cli
