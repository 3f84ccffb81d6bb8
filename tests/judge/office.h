// The clerks of one copy. They use only the API, and learn which requests a call made new by asking
// after each before and after it.
#pragma once

#include "judge/site.h"

namespace pledger::reference {

class Office {
 public:
  Office(World& world, size_t copy) : site(world, copy), world_(world), copy_(copy) {}

  void enter(const Act& act);  // Or try again.
  void upload(const Act& act);
  void retry_file(const Act& act);
  // Takes the oldest request that awaits approval, if the act's own does not.
  void decide(const Act& act);

  // The entries that await approval, the oldest first.
  std::vector<size_t> held();
  void decide(size_t entry, bool approves);

  // Null if the wallet has no such request. What it says is kept as a sighting.
  nlohmann::json look_up(const Name& name, const std::string& clerk = kBoss);

  struct File {
    std::string id;
    std::vector<Order> rows;
  };
  std::map<std::string, File> files;
  Site site;

 private:
  std::vector<Order> with_payment_ids(const std::vector<Order>& orders);
  service::Response offer(const Act& act, const std::vector<Order>& orders, const std::string& line,
                          const std::string& body);
  std::optional<Attempt> new_attempt(const Name& name, const nlohmann::json& before,
                                     const nlohmann::json& after) const;
  bool had_left_before(Instant call, const Attempt& attempt);
  bool has_repaid_before(Instant call, const Order& row);
  bool was_restated(const Order& row) const;
  void seat(size_t entry, const std::string& clerk);
  bool is_awaited_by_a_row(size_t entry) const;
  void start(size_t entry, Instant at);

  World& world_;
  size_t copy_;
  std::map<Name, std::pair<size_t, Attempt>> latest_;  // With its entry.
  std::map<Name, Order> stated_;  // By the last upload, or the last try by hand.
  std::map<std::string, std::vector<size_t>> single_ones_;  // Each clerk's, once started.
  std::map<size_t, size_t> behind_held_draws_;              // Single payments, by their draws.
  std::set<size_t> in_files_;
};

// The requests that an order stands for. A pair's draw comes first.
std::vector<Name> names_of(const Order& order);

}  // namespace pledger::reference
