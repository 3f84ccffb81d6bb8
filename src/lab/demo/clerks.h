#pragma once

#include <map>
#include <mutex>

#include "cluster/layout.h"
#include "service/client/api_client.h"

namespace pledger::demo {

struct Order {
  std::string party;
  std::string operation;
  std::string ref;
  std::string amount;
  std::string counterparty;
  std::string expected = "committed";  // Or refused, repeated or conflict.
};

struct Committed {
  Order order;
  ledger::Position position = 0;
};

// Every party's clerks, who work through their wallets' API.
class Clerks {
 public:
  Result<> sign_in(const cluster::Layout& layout);

  // Enters them all at once, prints each answer as it comes, and checks it.
  Result<> enter(const std::vector<Order>& orders);

  Result<nlohmann::json> get(const std::string& party, const std::string& target) const;
  const std::vector<Committed>& committed() const { return committed_; }

 private:
  Result<> enter_one(const Order& order);

  std::map<std::string, service::ApiClient> wallets_;
  std::mutex mutex_;
  std::vector<Committed> committed_;
};

// Such as "exporter-0001 draw 1250.00 INV-1".
std::string describe(const Order& order);

}  // namespace pledger::demo
