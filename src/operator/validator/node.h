#pragma once

#include "net/http.h"
#include "validator/ports.h"
#include "validator/setup.h"
#include "validator/status.h"

namespace pledger::validator {

// A whole validator, which touches the world only through its ports. It starts by itself, and
// after a storage fault it starts again. Destroy it only when its threads will run no more of its
// tasks. `storage.h` makes its first disk.
class Node {
 public:
  Node(Setup setup, const Ports& ports);
  ~Node();

  // From any thread. Serves calls, the feed, status and the operator's command. `respond` runs at
  // most once, on any of the node's threads or from inside this call.
  void handle(const net::HttpRequest& request, Callback<net::HttpReply> respond);

  // These are for the node's loop.
  void receive(ValidatorId from, ByteView message);
  // From a stranger, or a peer for whom this node is one: see ledger::encode_updates.
  void receive_updates(ByteView updates);
  void connection_closed(ValidatorId peer);
  Status status() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace pledger::validator
