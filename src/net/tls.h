#pragma once

#include <memory>
#include <optional>

#include "net/identity.h"

struct ssl_ctx_st;

namespace pledger::net {

struct TlsOptions {
  std::optional<Identity> identity;  // A server needs one. A client shows it when asked.
  // The only authorities trusted; each entry may hold several. A server that has any admits only
  // clients with a certificate from one of them.
  std::vector<std::string> roots_pem;
  // A client then accepts a server under any name. For roots that each vouch for one server only.
  bool any_host = false;
};

// TLS 1.3 settings for either end of a connection. Copies are cheap, and any thread may use them.
class Tls {
 public:
  Tls() = default;
  static Result<Tls> make(const TlsOptions& options);

  ssl_ctx_st* context() const { return context_.get(); }
  bool accepts_any_host() const { return any_host_; }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  bool any_host_ = false;
};

}  // namespace pledger::net
