// For tests of wallets: a fake network as a wallet in Hong Kong meets it, among the five regions of
// bench/regions.json.
#pragma once

#include <set>

#include "wallet/testing/fake_network.h"

namespace pledger::wallet {

// The relays are dealt to the regions in turn. The first call or ping to one pays for a handshake,
// and so does the first request for its feed.
class ViewFromHome final : public Transport {
 public:
  static constexpr uint32_t kRegions = 5;
  static constexpr uint32_t kHome = 2;

  ViewFromHome(Loop& loop, FakeNetwork& network);

  uint32_t routes() const override { return network_.routes(); }
  uint32_t sources() const override { return network_.sources(); }
  bool has_feed_relays() const override { return network_.has_feed_relays(); }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override;
  void ping(uint32_t route, Duration timeout, Callback<Response> done) override;
  void measure(uint32_t source, Duration timeout, Callback<Duration> done) override;
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override;
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}

  static uint32_t region_of_relay(uint32_t source) { return source % kRegions; }
  void place_validators(const std::array<size_t, kRegions>& counts);

  std::vector<uint32_t> region_of_validator;
  std::set<uint32_t> joined;
  uint32_t last_route = 0;
  // These regions are split from the majority, and their relays say so. The wallet reaches all.
  std::set<uint32_t> split_off;
  bool reaches_abroad = true;    // If not, what is sent there is lost, and the connections with it.
  size_t seals_from_abroad = 0;  // Requests for the feed that were answered there.

 private:
  bool is_lost(uint32_t source, Duration timeout, Callback<Response>& done);
  void join(uint32_t route);
  bool is_split_off(uint32_t source) const { return split_off.contains(region_of_relay(source)); }
  Callback<Response> told(uint32_t route, Callback<Response> done) const;

  Loop& loop_;
  FakeNetwork& network_;
  std::map<uint32_t, Instant> feed_opens_at_;
};

}  // namespace pledger::wallet
