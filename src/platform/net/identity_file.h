// An identity that follows its file, so that a new certificate needs no restart.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/latest.h"
#include "net/identity.h"

namespace pledger::net {

struct ParsedIdentity;

// Thread-safe. A file that is unsound or has expired is logged, and the last good one stays in use.
class IdentityFile {
 public:
  // Gives the same certificate with a later expiry. It blocks.
  using Prolong = std::function<Result<std::string>(const std::string& certificate_pem)>;

  using Check = std::function<Result<>(const std::string& certificate_pem)>;

  // As read_identity. A Tls that is made with the result shows the newest on each connection.
  static Result<ShownIdentity> follow(const std::filesystem::path& path);
  explicit IdentityFile(std::filesystem::path path) : path_(std::move(path)) {}

  // From now on it tries this every hour while the certificate is due, and rewrites the file.
  void renew_by(Prolong prolong) { prolong_.set(std::move(prolong)); }

  // If the certificate in use can serve, or is from this authority, so must any that replaces it.
  void keep_serving();
  void keep_issuer(std::string authority_pem);
  // A new one must name some host that the one in use names, or no client would accept it.
  // That does not hold for one that replaces a certificate with this name.
  void keep_a_host(std::optional<std::string> stopgap = std::nullopt);
  void keep_host(std::string host);  // If the one in use names it, so must a new one.

  std::shared_ptr<const ParsedIdentity> newest() const { return newest_.get(); }
  std::chrono::sys_seconds expiry() const { return expiry_; }

 private:
  void keep(Check check);
  void look();
  Result<> take(const std::string& pem);
  Result<> renew(const Prolong& prolong);

  const std::filesystem::path path_;
  Latest<ParsedIdentity> newest_;
  std::atomic<std::chrono::sys_seconds> expiry_;
  Latest<Prolong> prolong_;
  std::mutex checks_mutex_;
  std::vector<Check> checks_;
  // These are its thread's.
  std::string last_read_;
  bool is_file_in_use_ = true;
  std::chrono::steady_clock::time_point next_renewal_;
  std::jthread thread_;
};

// Asks the office that the certificate names, and that `authority_pem` vouches for.
IdentityFile::Prolong at_the_office(std::string authority_pem);
inline constexpr const char* kRenewalPath = "/v1/renewal";

}  // namespace pledger::net
