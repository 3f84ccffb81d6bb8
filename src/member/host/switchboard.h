// One set of connections for the calls of all of a host's wallets. A member stays on one thread, so
// a connection or a favourite relay for each thread would show a relay whose a call is.
#pragma once

#include "wallet/link/https_transport.h"

namespace pledger::host {

class Switchboard {
 public:
  explicit Switchboard(std::shared_ptr<const wallet::Endpoints> endpoints);
  ~Switchboard() { stop(); }

  // A transport for `loop`, which must outlive `stop`.
  std::unique_ptr<wallet::Transport> extension_on(net::EventLoop& loop);
  void stop() { loop_.stop(); }

 private:
  class Extension;

  const std::shared_ptr<const wallet::Endpoints> endpoints_;
  net::EventLoop loop_{"calls"};
  const std::unique_ptr<wallet::Transport> trunk_;
  const std::shared_ptr<wallet::RouteLots> lots_;
  ledger::SharedSet followed_;
};

}  // namespace pledger::host
