#pragma once

namespace pledger::cli {

// While one lives, SIGTERM and SIGINT ask for an orderly stop instead of ending the process. Make
// it before any thread starts, since threads inherit which signals they block.
class StopSignal {
 public:
  StopSignal();
  StopSignal(const StopSignal&) = delete;
  StopSignal& operator=(const StopSignal&) = delete;
  ~StopSignal();

  void wait() const;
  bool has_come() const;  // It does not wait, and takes the signal as `wait` does.
};

}  // namespace pledger::cli
