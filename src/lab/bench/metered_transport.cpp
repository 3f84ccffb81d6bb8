#include "bench/metered_transport.h"

namespace pledger::bench {

MeteredTransport::MeteredTransport(net::EventLoop& loop, const Ways& ways, double line_mbit,
                                   bool is_light)
    : line_(std::make_shared<net::Line>(line_mbit)) {
  const auto open = [&](wallet::Endpoints endpoints) {
    endpoints.line = line_;
    endpoints.needs_independent_relays = is_light;
    return open_https_transport(loop, std::make_shared<wallet::Endpoints>(std::move(endpoints)));
  };
  calls_ = open(*ways.all);
  feed_ = ways.feed ? open(*ways.feed) : calls_;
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
