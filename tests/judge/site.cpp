#include "judge/site.h"

#include "plugins/plugins.h"

namespace pledger::reference {
namespace {

using namespace std::chrono_literals;

class Caller final : public service::Channel {
 public:
  void send(net::HttpReply reply) override {
    response->status = reply.status;
    for (const net::SharedBytes& part : reply.body) write(part);
    end_stream(true);
  }
  void begin_stream(net::Headers) override { response->status = 200; }
  void write(net::SharedBytes chunk) override { response->text += as_text(*chunk); }
  void end_stream(bool is_whole) override { response->is_whole = is_whole; }
  bool is_open() const override { return true; }

  std::shared_ptr<service::Response> response = std::make_shared<service::Response>();
};

std::shared_ptr<service::Response> begin_call(service::Service& service, net::HttpRequest request) {
  auto caller = std::make_unique<Caller>();
  auto response = caller->response;
  service.handle(std::move(request), std::move(caller));
  return response;
}

}  // namespace

Site::Site(World& world, size_t copy)
    : world_(world),
      copy_(copy),
      proving_(world.loop, world.loop, world.ledger.prover(), world.script.cores, 1s) {
  using service::Role;
  const auto install = [&](const std::string& name, std::vector<Role> roles) {
    const service::Clerk clerk{name, std::move(roles), "", service::hash_token(name)};
    PLEDGER_CHECK(service::Staff::install(*storage_, clerk).has_value());
  };
  for (const char* name : kClerks) install(name, {Role::enter});
  install(kBoss, {Role::approve, Role::administer});
  PLEDGER_CHECK(wallet::Marks::name_new_store(*storage_).has_value());
  PLEDGER_CHECK(service::Provenance{.has_place = true}.save(*storage_).has_value());
  start();
  watch_reading();
}

void Site::start() {
  auto& loop = world_.loop;
  const consortium::TestGenesis& genesis = world_.ledger.genesis();
  service_ = service::Service::open({.seed = genesis.seeds.at(world_.script.party),
                                     .charter = genesis.genesis.charter,
                                     .validators = world_.network.directory(),
                                     .data = folder_.path() / "data",
                                     .hashing = loop,
                                     .workers = loop},
                                    make_plugins(), {loop, *this, loop, proving_, *this, storage_})
                 .value();
}

// A wallet syncs between its last look at a transaction and sending it, so it is given a moment.
ledger::Position Site::read() {
  return is_ready() ? service_->wallet().follower().head()->header.end : 0;
}

void Site::watch_reading() {
  world_.loop.after(10ms + 4 * world_.script.disk_time, [this, read = read()] {
    heeded_ = std::max(heeded_, read);
    watch_reading();
  });
}

std::shared_ptr<service::Response> Site::begin(const std::string& clerk, std::string_view line,
                                               const std::string& body) {
  if (!world_.loop.run_until([&] { return is_ready(); }, 60s)) {
    throw Broken{"no_hang", "the wallet does not get ready"};
  }
  return begin_call(*service_, service::TestService::request_by(clerk, line, body));
}

bool Site::send_and_leave(const std::string& clerk, std::string_view line,
                          const std::string& body) {
  const auto response = begin(clerk, line, body);
  world_.loop.run_for(1ms + 4 * world_.script.disk_time);
  return response->code().empty();
}

service::Response Site::call(const std::string& clerk, std::string_view line,
                             const std::string& body) {
  const auto response = begin(clerk, line, body);
  if (!world_.loop.run_until([&] { return response->is_whole; }, 60s)) {
    throw Broken{"no_hang", std::string(line) + " got no answer"};
  }
  if (response->code() == "not_signed_in") throw Broken{"no_hang", "it takes itself for restored"};
  return *response;
}

void Site::cut_power(Duration span) {
  if (!service_) return;
  world_.record.restarts.push_back(world_.loop.now());
  service_.reset();
  storage_ = storage_->after_power_cut();
  world_.loop.after(span, [this] { start(); });
}

void Site::put_back(Duration span) {
  cut_power(span);
  if (!image_) return;
  world_.record.images_put_back.push_back(world_.loop.now());
  storage_ = image_->after_power_cut();
}

void Site::run(Task work) { world_.loop.after(world_.script.disk_time, std::move(work)); }

// What has left is on its way, whatever becomes of the wallet.
void Site::post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout, Done done) {
  constexpr size_t kLeastTransactionBytes = 3'000;
  auto& loop = world_.loop;
  Duration delay{};
  if (envelope.size() >= kLeastTransactionBytes) {
    delay = world_.dice.up_to(world_.script.longest_delay);
    if (jammed_until_ > loop.now()) delay += jammed_until_ - loop.now() + world_.dice.up_to(400ms);
  }
  loop.after(delay, [=, this, sending = Sending{copy_, loop.now(), heeded_},
                     envelope = std::move(envelope), done = std::move(done)]() mutable {
    world_.network.post(route, validator, std::move(envelope), timeout - delay, std::move(done));
    world_.loop.after(world_.network.one_way, [this, sending] { world_.on_arrival(sending); });
  });
}

void Site::get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
               const net::SharedControl& control, Done done) {
  auto in_time = [this, done = std::move(done)](wallet::Response response) mutable {
    world_.loop.after(blind_until_ - world_.loop.now(),
                      std::bind_front(std::move(done), std::move(response)));
  };
  world_.network.get(source, range, timeout, control, std::move(in_time));
}

}  // namespace pledger::reference
