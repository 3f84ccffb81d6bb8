#pragma once

#include "cluster/endpoints.h"

namespace pledger::bench {

// One wallet's own HTTPS connections, with a count of the feed that came over them.
class MeteredTransport final : public wallet::Transport {
 public:
  struct Received {
    uint64_t scan_bytes = 0;  // Both include the files that came twice.
    uint64_t detail_bytes = 0;
    uint32_t last_source = 0;  // Of a scan file.
  };

  struct Ways {
    cluster::SharedEndpoints all;
    cluster::SharedEndpoints feed;  // If set, only calls go to the others.
  };

  MeteredTransport(net::EventLoop& loop, const Ways& ways, double line_mbit = 0,
                   bool is_light = false);

  const Received& received() const { return received_; }
  const net::Line& line() const { return *line_; }

  uint32_t routes() const override { return calls_->routes(); }
  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<wallet::Response> done) override {
    calls_->post(route, validator, std::move(envelope), timeout, std::move(done));
  }
  std::string operator_of(uint32_t route) const override { return calls_->operator_of(route); }
  void ping(uint32_t route, Duration timeout, Callback<wallet::Response> done) override {
    calls_->ping(route, timeout, std::move(done));
  }
  bool is_beside_validator(uint32_t route) const override {
    return calls_->is_beside_validator(route);
  }
  uint32_t sources() const override { return feed_->sources(); }
  bool has_feed_relays() const override { return feed_->has_feed_relays(); }
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<wallet::Response> done) override;
  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<wallet::Response> done) override {
    feed_->get_updates(source, first, timeout, std::move(done));
  }
  void measure(uint32_t source, Duration timeout, Callback<Duration> done) override {
    if (feed_ == calls_) calls_->measure(source, timeout, std::move(done));
  }
  void follow(const ledger::SharedSet& validators) override;

 private:
  std::shared_ptr<net::Line> line_;
  std::shared_ptr<wallet::Transport> calls_;
  std::shared_ptr<wallet::Transport> feed_;  // Usually the same.
  Received received_;
  Lifetime lifetime_;
};

}  // namespace pledger::bench
