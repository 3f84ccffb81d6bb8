#include "sim/relay.h"

#include "protocol/feed_signature.h"

namespace pledger::sim {
namespace {

using wallet::Response;

constexpr int kBadGateway = 502;

}  // namespace

Response response_of(const net::HttpReply& reply) {
  Response response{static_cast<int>(reply.status)};
  response.feed_signature =
      net::find_header(reply.headers, protocol::kFeedSignatureHeader).value_or("");
  for (const net::SharedBytes& piece : reply.body) {
    response.body.insert(response.body.end(), piece->begin(), piece->end());
  }
  return response;
}

class Relays::Connection final : public wallet::Transport {
 public:
  Connection(Relays& relays, Process& process) : relays_(relays), process_(process) {}

  uint32_t routes() const override { return kCount; }
  uint32_t sources() const override { return kCount; }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    relays_.world_.leaks.scan_bytes(envelope, "an envelope");
    send(route, [&relays = relays_, validator, envelope = net::share(std::move(envelope)),
                 deliver = expect(timeout, std::move(done))] {
      relays.post(validator, envelope, deliver);
    });
  }

  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    send(route, [&relays = relays_, deliver = expect(timeout, std::move(done))] {
      relays.send_back(deliver, {Response::kOk});
    });
  }

  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl&,
           Callback<Response> done) override {
    send(source, [&relays = relays_, range, deliver = expect(timeout, std::move(done))] {
      relays.get(protocol::feed_path(range), deliver);
    });
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    send(source, [&relays = relays_, first, deliver = expect(timeout, std::move(done))] {
      relays.get(protocol::updates_path(first), deliver);
    });
  }

 private:
  template <class Arrive>
  void send(uint32_t relay, Arrive arrive) {
    World& world = relays_.world_;
    if (!relays_.is_down.at(relay)) world.carry(world.to_wallets, std::move(arrive));
  }

  // The first response wins, and the timeout is one.
  Deliver expect(Duration timeout, Callback<Response> done) {
    const auto first =
        [done = std::make_shared<Callback<Response>>(std::move(done))](Response response) {
          if (*done) std::exchange(*done, nullptr)(std::move(response));
        };
    process_.after(timeout, [first] { first({}); });
    return [&process = process_, first](Response response) {
      process.post(
          [first, response = std::move(response)]() mutable { first(std::move(response)); });
    };
  }

  Relays& relays_;
  Process& process_;
};

std::unique_ptr<wallet::Transport> Relays::connect(Process& process) {
  return std::make_unique<Connection>(*this, process);
}

void Relays::replay_any() {
  if (submissions_.empty()) return;
  const auto [to, envelope] = world_.dice.pick(submissions_);
  post(to, envelope, [](const Response&) {});
}

void Relays::send_back(const Deliver& deliver, Response response) {
  world_.carry(world_.to_wallets, [deliver, response = std::move(response)]() mutable {
    deliver(std::move(response));
  });
}

void Relays::on_machine(ValidatorId id, const Deliver& deliver, Callback<validator::Node&> serve) {
  if (validators_.is_up(id)) {
    validators_[id].process->post(
        [this, id, serve = std::move(serve)]() mutable { serve(validators_.node(id)); });
  } else if (!world_.dice.one_in(4)) {
    send_back(deliver, {kBadGateway});
  }
}

// A follower cannot tell that what its leader says of the quorum is out of date.
std::optional<Duration> Relays::time_to_know_of_minority(ValidatorId id) {
  const std::optional<Duration> since = validators_.in_minority_since(id);
  if (!since) return std::nullopt;
  return world_.now() - std::max(*since, validators_[id].misled_until);
}

void Relays::post(ValidatorId to, const net::SharedBytes& envelope, const Deliver& deliver) {
  on_machine(to, deliver, [=, this](validator::Node& node) {
    const CallCheck::Arrival call = check_.on_call(to, *envelope);
    if (call.transaction) submissions_.emplace_back(to, envelope);
    node.handle({.method = "POST", .target = protocol::call_path(to), .body = *envelope},
                [=, this, since = validators_.in_minority_since(to),
                 in_minority_for = time_to_know_of_minority(to)](const net::HttpReply& reply) {
                  Response response = response_of(reply);
                  const bool is_still_cut_off = validators_.in_minority_since(to) == since;
                  check_.on_reply(call, response.body,
                                  is_still_cut_off ? in_minority_for : std::nullopt);
                  send_back(deliver, std::move(response));
                });
  });
}

void Relays::get(const std::string& path, const Deliver& deliver) {
  // A relay's health checks steer it to validators that are ready, but not always in time.
  ValidatorId from = world_.dice.below(validators_.size());
  for (int tries = 0; tries < 2 && !(validators_.is_up(from) && validators_.status(from).ready);
       ++tries) {
    from = world_.dice.below(validators_.size());
  }
  on_machine(from, deliver, [=, this](validator::Node& node) {
    node.handle({.target = path},
                [=, this](const net::HttpReply& reply) { send_back(deliver, response_of(reply)); });
  });
}

}  // namespace pledger::sim
