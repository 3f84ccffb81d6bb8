// What a group runs: a wallet, or a host with all its wallets.
#pragma once

#include "group/folder/member_disk.h"
#include "group/folder/member_file.h"
#include "net/http_server.h"
#include "service/api/call.h"

namespace pledger::group {

class Tenure;

// HTTP has no method with a space, so no clerk can send these.
inline constexpr const char* kRepairMethod = "operator's repair";
inline constexpr const char* kMonitorMethod = "operator's monitor";

// What the leader runs, for one term. It is made and called on the member's loop, and does its work
// on threads of its own, so that it delays no heartbeat.
class Office {
 public:
  // After `stop`, on any thread. It may wait for proofs.
  virtual ~Office() = default;

  virtual void handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel) = 0;
  // Once it has opened: this call will be handed over when the office is ready.
  virtual void expect(const net::HttpRequest& /*request*/) {}
  virtual void on_side_store(StoreId /*store*/) {}  // As in Replica::Events.
  // Once this returns it must act on nothing that it reads, since another leader's writes follow.
  virtual void stop() = 0;
};

struct LinkOptions {
  unsigned ports = kPortsOfMember;  // Members meet on the last of so many.
  // All three must agree. A wallet's links show no more than its clerks' connections do.
  bool are_padded = false;
};

// What every member must know of it. The functions are thread-safe.
struct Charge {
  std::string noun;  // For messages, and the names of metrics.
  LinkOptions links{};
  StoreLayout stores;
  unsigned side_threads = 0;  // For side stores. They mostly wait for syncs.
  size_t most_open_side_stores = SIZE_MAX;
  net::HttpServerOptions clerks;
  // If it is set, /readyz and /metrics are served here, and the office gets them as kMonitorMethod.
  std::optional<net::Address> monitor{};
  std::function<bool(const net::HttpRequest&)> may_repeat;  // As service::Router's.
  // Calls with one answer to this share a limit at the member that takes them. Empty for none.
  std::function<std::string(const net::HttpRequest&)> share_of = [](auto&) { return ""; };
  std::function<bool(wallet::Storage& main)> is_of_another_ledger;
  std::function<std::unique_ptr<Office>(Tenure&, std::shared_ptr<wallet::Storage> main)> open;
};

}  // namespace pledger::group
