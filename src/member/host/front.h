// What any machine of a host knows about a call, from its header alone.
#pragma once

#include "host/config.h"
#include "service/api/router.h"
#include "service/listener.h"

namespace pledger::host {

// Thread-safe.
class Front {
 public:
  explicit Front(const Config& config);

  // Empty for the domain itself, and none for a name outside it.
  std::optional<std::string> label_in(const net::HttpRequest& head) const;
  // The routes that every wallet has.
  const service::Router& members_router() const { return members_; }
  bool may_repeat(const net::HttpRequest& request) const;
  // It must outlive the server.
  net::HttpServerOptions options(const net::Tls& tls, service::Screen screen) const;

 private:
  const Config config_;
  const service::Router members_;
  const service::Router operators_;
};

}  // namespace pledger::host
