#include "bench/metered_transport.h"

namespace pledger::bench {

MeteredTransport::MeteredTransport(net::EventLoop& loop, cluster::SharedEndpoints endpoints,
                                   cluster::SharedEndpoints feed_endpoints)
    : calls_(wallet::open_https_transport(loop, std::move(endpoints))), feed_(calls_) {
  if (feed_endpoints) feed_ = wallet::open_https_transport(loop, std::move(feed_endpoints));
}

void MeteredTransport::get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
                           const net::SharedControl& control, Callback<wallet::Response> done) {
  auto count = [this, source, part = range.part,
                done = std::move(done)](wallet::Response response) mutable {
    if (response.status == wallet::Response::kOk) {
      const bool is_scan = part == ledger::Part::scan;
      (is_scan ? received_.scan_bytes : received_.detail_bytes) += response.body.size();
      if (is_scan) received_.last_source = source;
    }
    done(std::move(response));
  };
  feed_->get(source, range, timeout, control, lifetime_.guard(std::move(count)));
}

void MeteredTransport::follow(const ledger::SharedSet& validators) {
  calls_->follow(validators);
  if (feed_ != calls_) feed_->follow(validators);
}

}  // namespace pledger::bench
