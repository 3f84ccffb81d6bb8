#include "sim/relay.h"

#include "protocol/pace.h"
#include "protocol/scan_reply.h"

namespace pledger::sim {

using wallet::Response;

Response response_of(const net::HttpReply& reply) { return Response::of(whole(reply)); }

class Relays::Connection final : public wallet::Transport {
 public:
  Connection(Relays& relays, Process& process) : relays_(relays), process_(process) {}

  uint32_t routes() const override { return kCount; }
  uint32_t sources() const override { return kCount; }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    relays_.world_.leaks.scan_bytes(envelope, "an envelope");
    send(route, {"POST", protocol::call_path(validator), {}, std::move(envelope)},
         expect(timeout, std::move(done)));
  }

  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    send(route, {.target = "/readyz"}, expect(timeout, std::move(done)));
  }

  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override {
    const Deliver deliver = expect(timeout, std::move(done));
    const auto is_waiting = std::make_shared<bool>(true);
    control->on_cancel = [deliver, is_waiting] {
      *is_waiting = false;
      deliver({});
    };
    send(source, {.target = protocol::feed_path(range)}, deliver,
         [is_waiting] { return *is_waiting; });
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    send(source, {.target = protocol::updates_path(first)}, expect(timeout, std::move(done)));
  }

  void measure(uint32_t source, Duration, Callback<Duration> done) override {
    const Distances& distances = relays_.world_.distances;
    if (!distances.has_regions()) return;
    const Duration round_trip =
        2 * distances.between(distances.of_process(relays_.name_of(relays_.machines_.at(source))),
                              distances.of_process(process_.name()));
    process_.after(round_trip, std::bind_front(std::move(done), round_trip));
  }

 private:
  void send(uint32_t relay, net::HttpRequest request, const Deliver& deliver,
            const std::function<bool()>& is_waiting = nullptr) {
    request.client_name = process_.name();
    World& world = relays_.world_;
    world.carry(relays_.weather_between(relays_.machines_.at(relay), process_.name()),
                [=, &relays = relays_] {
                  relays.serve(relays.machines_.at(relay), request, is_waiting, deliver);
                });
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

Relays::Relays(World& world, Validators& validators, CallCheck& check)
    : world_(world),
      check_(check),
      links_(world, validators, check),
      survivor_(world.dice.below(kCount)),
      possible_liar_(world.dice.below(world.founding.founders())) {
  for (Machine& machine : machines_) {
    machine.validators = ledger::ValidatorSet::of_founders(world.founding.genesis->charter);
    start(machine);
  }
}

std::unique_ptr<wallet::Transport> Relays::connect(Process& process) {
  wallets_.push_back(process.name());
  return std::make_unique<Connection>(*this, process);
}

std::string Relays::name_of(const Machine& machine) const {
  return fmt::format("r{}", &machine - machines_.data());
}

Weather Relays::weather_between(const Machine& machine, const std::string& wallet) const {
  const Distances& distances = world_.distances;
  return world_.to_wallets.over(
      distances.between(distances.of_process(name_of(machine)), distances.of_process(wallet)));
}

void Relays::start(Machine& machine) {
  if (machine.process != nullptr) return;
  Process& process = world_.start_process(name_of(machine));
  machine.process = &process;
  machine.upstream = links_.connect(process);
  relay::Upstream& upstream = *machine.upstream;
  machine.relay.emplace(
      relay::Policy{.limits = {.calls_per_second = 200, .feed_mib_per_second = 192},
                    .configured_validators = world_.founding.validators.size()},
      relay::Ports{process, upstream, process, upstream, upstream,
                   [&machine](const ledger::SharedSet& set) { machine.validators = set; }},
      machine.validators);
}

Task Relays::stop(uint32_t id) {
  Machine& machine = machines_[id];
  if (machine.process == nullptr) return [] {};
  machine.refuses = !world_.dice.one_in(3);
  const bool is_for_good = id != survivor_ && world_.dice.one_in(2);
  world_.trace("relay {} {}{}", id, machine.refuses ? "refuses" : "is silent",
               is_for_good ? " for good" : "");
  std::exchange(machine.process, nullptr)->kill();
  machine.relay.reset();
  if (is_for_good) return [] {};
  return [this, &machine] { start(machine); };
}

Task Relays::hang(uint32_t id) {
  Process* process = machines_[id].process;
  if (process == nullptr) return [] {};
  world_.trace("relay {} hangs", id);
  process->pause();
  return [process] { process->resume(); };
}

// One relay and one validator ask for the slowest pace, and go on with that after all faults end.
Task Relays::publish_false_pace(uint32_t id) {
  if (world_.founding.fewest_voters() < 2 || links_.false_pacer) return [] {};
  world_.trace("relay {} and v{} publish a false pace", id, possible_liar_);
  links_.false_pacer = possible_liar_;
  machines_[id].has_false_pace = true;
  if (id != survivor_) return [] {};
  // A relay that is left alone is believed.
  return [this, id] { machines_[id].has_false_pace = false; };
}

Task Relays::strike() {
  const auto id = static_cast<uint32_t>(world_.dice.below(kCount));
  Machine& machine = machines_[id];
  switch (world_.dice.below(7)) {
    case 0:
      return stop(id);
    case 1:
      return hang(id);
    case 2: {
      std::array<Task, kCount> undos;
      for (uint32_t each = 0; each < kCount; ++each)
        undos[each] = each == survivor_ ? hang(each) : stop(each);
      return [undos = std::move(undos)]() mutable {
        for (Task& undo : undos) undo();
      };
    }
    case 3:
      world_.trace("relay {} lies", id);
      machine.lies = true;
      return [&machine] { machine.lies = false; };
    case 4:
      machine.slowed_wallet = world_.dice.pick(wallets_);
      machine.added_delay = {};
      world_.trace("relay {} slows {} by degrees", id, *machine.slowed_wallet);
      return [&machine] { machine.slowed_wallet.reset(); };
    case 5:
      return publish_false_pace(id);
    default:
      if (world_.founding.fewest_voters() < 2) return [] {};
      world_.trace("v{} signs false seals", possible_liar_);
      links_.liar = possible_liar_;
      return [this] { links_.liar.reset(); };
  }
}

void Relays::serve(Machine& machine, net::HttpRequest request,
                   const std::function<bool()>& is_waiting, const Deliver& deliver) {
  if (machine.process == nullptr) {
    if (machine.refuses)
      world_.carry(weather_between(machine, request.client_name), [deliver] { deliver({}); });
    return;
  }
  machine.process->post([=, this, &machine, request = std::move(request)] {
    const net::HttpRequest head{.target = request.target, .client_name = request.client_name};
    machine.relay->handle(request, {[=, this, &machine](const net::HttpReply& reply) {
                                      send_back(machine, head, response_of(reply), deliver);
                                    },
                                    is_waiting});
  });
}

void Relays::send_back(Machine& machine, const net::HttpRequest& request, Response response,
                       const Deliver& deliver) {
  const auto range = protocol::parse_feed_path(request.target);
  if (range && range->part == ledger::Part::scan) check_seals_in(*range, response);
  if (range && machine.has_false_pace) response.pace = protocol::write_pace(protocol::kSlowestPace);
  if (machine.lies) falsify(response);
  const bool is_slowed = range && machine.slowed_wallet == request.client_name;
  Weather weather = weather_between(machine, request.client_name);
  if (is_slowed) weather.delay += machine.added_delay += 30ms;
  world_.carry(weather, [deliver, response = std::move(response)]() mutable {
    deliver(std::move(response));
  });
}

void Relays::check_seals_in(const protocol::FeedRange& range, const Response& response) {
  if (response.status != Response::kOk) return;
  const std::vector<ByteView> files = protocol::read_scan_reply(range, response.body).value().files;
  for (const ByteView file : files) {
    const ledger::SealHeader header = ledger::read_header(file).value();
    check_.on_seal(header.number, ledger::hash_of(header));
  }
}

void Relays::falsify(Response& response) {
  Dice& dice = world_.dice;
  switch (dice.below(5)) {
    case 0:
      if (!response.body.empty()) dice.pick(response.body) ^= 1;
      break;
    case 1:
      response.body.resize(dice.below(response.body.size() + 1));
      break;
    case 2:
      response = {dice.any_of({Response::kNotYet, Response::kTooManyCalls, Response::kOk})};
      break;
    case 3:
      std::swap(response, earlier_response_);
      break;
    default:
      break;
  }
}

}  // namespace pledger::sim
