#include "cli/stop_signal.h"

#include <csignal>

namespace pledger::cli {
namespace {

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

void mask_stop_signals(int how) {
  const sigset_t signals = stop_signals();
  pthread_sigmask(how, &signals, nullptr);
}

}  // namespace

StopSignal::StopSignal() {
  mask_stop_signals(SIG_BLOCK);
  std::signal(SIGPIPE, SIG_IGN);  // A server must outlive the reader of its log.
}

StopSignal::~StopSignal() { mask_stop_signals(SIG_UNBLOCK); }

bool StopSignal::has_come() const {
  const sigset_t signals = stop_signals();
  const timespec no_wait{};
  return sigtimedwait(&signals, nullptr, &no_wait) > 0;
}

void StopSignal::wait() const {
  const sigset_t signals = stop_signals();
  int received = 0;
  sigwait(&signals, &received);
}

}  // namespace pledger::cli
