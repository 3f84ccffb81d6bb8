#pragma once

#include "net/address.h"
#include "net/event_loop.h"
#include "net/tls.h"
#include "provers/job.h"

namespace pledger::provers {

// A wallet's way to one worker. Each `done` runs later, on the wallet's loop, unless the link has
// been destroyed.
class Link {
 public:
  virtual ~Link() = default;
  virtual std::string name() const = 0;
  virtual void ask_cores(Duration patience, Callback<Result<uint16_t>> done) = 0;
  virtual void ask_proof(Bytes job, Duration patience, Callback<Result<ledger::Proof>> done) = 0;
};

std::unique_ptr<Link> open_link(net::EventLoop& loop, const net::Address& worker,
                                const net::Tls& tls);

}  // namespace pledger::provers
