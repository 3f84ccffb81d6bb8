// The metrics that a validator, a relay and a wallet all give about their own process.
#pragma once

#include <chrono>
#include <ctime>
#include <map>
#include <string>

#include "net/identity_file.h"

namespace pledger::net {

// When the certificate that is in use expires.
class Expiry {
 public:
  Expiry(std::chrono::sys_seconds fixed = {}) : fixed_(fixed) {}
  explicit Expiry(std::shared_ptr<const IdentityFile> file) : file_(std::move(file)) {}
  int64_t unix_s() const { return (file_ ? file_->expiry() : fixed_).time_since_epoch().count(); }
  bool has_passed() const { return unix_s() < std::time(nullptr); }

 private:
  std::chrono::sys_seconds fixed_;
  std::shared_ptr<const IdentityFile> file_;
};
using Expiries = std::map<std::string, Expiry>;  // By each certificate's use.

// Prometheus text, with names that start with pledger_`part`_.
std::string process_metrics(const std::string& part, const Expiries& certificates);

}  // namespace pledger::net
