#include "host/switchboard.h"

namespace pledger::host {

class Switchboard::Extension final : public wallet::Transport {
 public:
  using Done = Callback<wallet::Response>;

  Extension(Switchboard& board, net::EventLoop& loop)
      : board_(board), loop_(loop), feed_(wallet::open_https_transport(loop, board.endpoints_)) {}

  uint32_t routes() const override { return feed_->routes(); }
  uint32_t sources() const override { return feed_->sources(); }
  bool has_feed_relays() const override { return feed_->has_feed_relays(); }
  std::shared_ptr<wallet::RouteLots> lots() const override { return board_.lots_; }
  std::string operator_of(uint32_t route) const override { return relays_.at(route).operator_name; }
  bool is_beside_validator(uint32_t route) const override {
    return relays_.at(route).is_beside_validator;
  }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Done done) override {
    pass_on(route, std::move(done),
            [=, envelope = std::move(envelope)](Transport& trunk, Done back) mutable {
              trunk.post(route, validator, std::move(envelope), timeout, std::move(back));
            });
  }

  void ping(uint32_t route, Duration timeout, Done done) override {
    pass_on(route, std::move(done),
            [=](Transport& trunk, Done back) { trunk.ping(route, timeout, std::move(back)); });
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout, Done done) override {
    pass_on(source, std::move(done), [=](Transport& trunk, Done back) {
      trunk.get_updates(source, first, timeout, std::move(back));
    });
  }

  // The mailroom reads the feed for the wallets, so this is seldom called.
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Done done) override {
    feed_->get(source, range, timeout, control, std::move(done));
  }

  void measure(uint32_t source, Duration timeout, Callback<Duration> done) override {
    feed_->measure(source, timeout, std::move(done));
  }

  void follow(const ledger::SharedSet& set) override {
    feed_->follow(set);
    board_.loop_.post([&board = board_, set] {
      const auto age = [](const auto& each) { return std::pair(each->epoch(), each->version()); };
      if (!board.followed_ || age(board.followed_) < age(set))
        board.trunk_->follow(board.followed_ = set);
    });
  }

 private:
  struct Relay {
    std::string operator_name;
    bool is_beside_validator = false;
  };

  template <class Send>
  void pass_on(uint32_t route, Done done, Send send) {
    Transport& trunk = *board_.trunk_;
    Done back = [this, &trunk, route, done = std::move(done)](wallet::Response response) mutable {
      loop_.post(
          [this, route, done = std::move(done), response = std::move(response),
           relay = Relay{trunk.operator_of(route), trunk.is_beside_validator(route)}]() mutable {
            if (route < relays_.size()) relays_[route] = std::move(relay);
            done(std::move(response));
          });
    };
    board_.loop_.post([&trunk, send = std::move(send), back = std::move(back)]() mutable {
      send(trunk, std::move(back));
    });
  }

  Switchboard& board_;
  Loop& loop_;
  const std::unique_ptr<Transport> feed_;
  std::vector<Relay> relays_ = std::vector<Relay>(std::max(feed_->routes(), feed_->sources()));
};

Switchboard::Switchboard(std::shared_ptr<const wallet::Endpoints> endpoints)
    : endpoints_(std::move(endpoints)),
      trunk_(wallet::open_https_transport(loop_, endpoints_)),
      lots_(trunk_->lots()) {}

std::unique_ptr<wallet::Transport> Switchboard::extension_on(net::EventLoop& loop) {
  return std::make_unique<Extension>(*this, loop);
}

}  // namespace pledger::host
