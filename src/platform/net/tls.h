#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "net/identity.h"

struct ssl_ctx_st;

namespace pledger::net {

struct ParsedIdentity;

struct TlsOptions {
  std::optional<ShownIdentity> identity;  // A server needs one. A client shows it when asked.
  // The only authorities trusted; each entry may hold several. A server that has any admits only
  // clients with a certificate from one of them.
  std::vector<std::string> roots_pem;
  // Each of those must then have signed itself. Otherwise it may be an authority that another has
  // issued, as a company's is. For roots that others supply, who could name a peer's certificate.
  bool needs_self_signed_roots = false;
  // A client then accepts a server under any name. For roots that each vouch for one server only.
  bool any_host = false;
  // The handshake then succeeds with a peer whom no root vouches for. Use it only to exchange what
  // proves itself.
  bool admits_strangers = false;
  // The peer's own certificate may have expired. Use it only to ask a server how it is.
  bool admits_expired = false;
};

// TLS 1.3 settings for either end of a connection. Copies are cheap, and any thread may use them.
class Tls {
 public:
  Tls() = default;
  static Result<Tls> make(const TlsOptions& options);
  // No encryption at all, for a server whose replies are public, such as metrics.
  static Tls none();

  ssl_ctx_st* context() const { return context_.get(); }
  bool accepts_any_host() const { return any_host_; }
  const std::shared_ptr<IdentityFile>& file() const { return file_; }  // Or null.
  bool is_none() const { return is_none_; }

  // To be shown in place of the context's, or null.
  std::shared_ptr<const ParsedIdentity> own_identity() const;

 private:
  friend class ClientIssuer;

  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<const ParsedIdentity> own_identity_;
  std::shared_ptr<IdentityFile> file_;
  bool any_host_ = false;
  bool is_none_ = false;
};

// For a process that plays thousands of clients. They share one context that trusts the authority,
// and nothing passes through PEM, which is the slow part of OpenSSL 3.0. Any thread may use it.
class ClientIssuer {
 public:
  static Result<std::shared_ptr<ClientIssuer>> make(const Identity& authority);

  Result<Tls> issue(const std::string& name);

 private:
  Tls shared_;
  std::shared_ptr<const ParsedIdentity> authority_;
  std::mutex mutex_;  // Threads that fight over OpenSSL's global locks are slower than one.
};

}  // namespace pledger::net
