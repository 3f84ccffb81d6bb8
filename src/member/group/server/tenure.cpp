#include "group/server/tenure.h"

#include <spdlog/spdlog.h>

#include "group/server/repairs.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

// Calls wait this long for the new leader to catch up with the ledger. Later ones are answered as a
// wallet on one machine answers them while it catches up.
constexpr Duration kLongestTakeover = 3s;
constexpr Duration kBeforeResigning = 1s;
constexpr Duration kBetweenReportsOfWaits = 100ms;

net::HttpRequest to_http(Request head, const std::vector<net::SharedBytes>& body) {
  net::HttpRequest request{.method = std::move(head.method),
                           .target = std::move(head.target),
                           .headers = from_wire(std::move(head.headers)),
                           .client_host = std::move(head.client_host)};
  for (const auto& part : body) request.body.insert(request.body.end(), part->begin(), part->end());
  return request;
}

}  // namespace

class Tenure::Channel final : public service::Channel {
 public:
  Channel(Tenure& tenure, CallId id, const Call& call)
      : tenure_(tenure), id_(id), is_wanted_(call.is_wanted) {}
  ~Channel() override {
    if (!has_replied_) pass({id_, Ended{}});
  }

  void send(net::HttpReply reply) override {
    has_replied_ = true;
    const bool is_to_own_entry = is_to_own_entry_ && reply.status < 300;
    pass({id_, Reply{reply.status, to_wire(reply.headers)}, std::move(reply.body)},
         is_to_own_entry);
  }
  void begin_stream(net::Headers headers) override { pass({id_, StreamBegins{to_wire(headers)}}); }
  void write(net::SharedBytes chunk) override { pass({id_, StreamData{}, {std::move(chunk)}}); }
  void end_stream(bool is_whole) override {
    if (is_whole) return send({});
    has_replied_ = true;
    pass({id_, Ended{}});
  }
  bool is_open() const override { return *is_wanted_; }
  void expect_reply_to_own_entry() override { is_to_own_entry_ = true; }

 private:
  void pass(Parcel parcel, bool is_to_own_entry = false) {
    tenure_.post([&tenure = tenure_, parcel = std::move(parcel), is_to_own_entry]() mutable {
      if (is_to_own_entry && tenure.has_committed_since_arrival_of(parcel.call))
        return tenure.answer(std::move(parcel));
      tenure.parts_.replica.confirm(
          [&tenure, parcel = std::move(parcel)]() mutable { tenure.answer(std::move(parcel)); });
    });
  }

  Tenure& tenure_;
  const CallId id_;
  const IsWanted is_wanted_;
  bool has_replied_ = false;
  std::atomic<bool> is_to_own_entry_ = false;
};

Tenure::Tenure(Parts parts, service::Plugins plugins, std::shared_ptr<wallet::Storage> storage)
    : parts_(std::move(parts)),
      runtime_(parts_.config, [this] { post([this] { parts_.replica.resign(); }); }) {
  parts_.replica.note_wallet_opening();
  runtime_.loop().post(
      [this, plugins = std::move(plugins), storage = std::move(storage)]() mutable {
        open(std::move(plugins), std::move(storage));
      });
}

void Tenure::post(Task task) {
  parts_.loop.post([has_ended = has_ended_, task = std::move(task)]() mutable {
    if (!*has_ended) task();
  });
}

void Tenure::open(service::Plugins plugins, std::shared_ptr<wallet::Storage> storage) {
  net::EventLoop& loop = runtime_.loop();
  const Instant began = loop.now();
  const auto opened =
      runtime_.open(parts_.materials, std::move(plugins), storage, this, parts_.restores);
  // A copy will replace a store that is damaged, and the margin allows for that by itself.
  if (!storage->damage()) post(std::bind_front(parts_.on_opening, opened.has_value()));
  if (!opened) {
    spdlog::error("this member cannot open the wallet, so it resigns: {}", opened.error().message);
    return loop.after(kBeforeResigning, [this] { post([this] { parts_.replica.resign(); }); });
  }
  watch_ledger();
  const auto start = [this] { post([this] { start_serving(); }); };
  loop.after(kLongestTakeover, start);
  runtime_.service().wallet().when_ready([&loop, began, start] {
    spdlog::info("took over the wallet in {} ms", (loop.now() - began) / 1ms);
    start();
  });
}

void Tenure::watch_ledger() {
  runtime_.loop().after(kBetweenReportsOfWaits, [this] { watch_ledger(); });
  wallet::Client& client = runtime_.service().wallet().client();
  post([this, waits = LedgerWaits{client.longest_wait(), client.silence_on_records(),
                                  client.feed_sources().oldest_backlog()}] {
    parts_.replica.note_wallet_alive();
    parts_.on_waits(waits);
  });
}

void Tenure::commit(std::shared_ptr<const wallet::WriteBatch> batch, Task done) {
  post([this, commands = to_commands(parts_.key, *batch, runtime_.loop().unix_time_ms()),
        done = std::move(done)]() mutable {
    ++commits_begun_;
    parts_.replica.commit(std::move(commands), [this, done = std::move(done)]() mutable {
      ++commits_ended_;
      runtime_.loop().post(std::move(done));
    });
  });
}

void Tenure::take(NodeId from, Parcel parcel) {
  const CallId id = parcel.call;
  if (std::holds_alternative<Taken>(parcel.head)) {
    const auto call = calls_.find(id);
    if (call != calls_.end() && !call->second.untaken.empty()) call->second.untaken.pop_front();
    return;
  }
  auto* head = std::get_if<Request>(&parcel.head);
  if (head == nullptr) return forget(id);
  calls_[id] = {from, std::make_shared<std::atomic<bool>>(true), commits_begun_};
  net::HttpRequest request = to_http(std::move(*head), parcel.body);
  // Nothing comes of a request until the group has saved it, which a deposed leader cannot do.
  const bool is_harmless = request.method == "GET" || request.path() == "/v1/requests" ||
                           request.path() == "/v1/requests/many";
  if (is_harmless) return serve(id, std::move(request));
  parts_.replica.confirm(
      [this, id, request = std::move(request)]() mutable { serve(id, std::move(request)); });
}

void Tenure::start_serving() {
  is_serving_ = true;
  for (auto& [id, request] : std::exchange(early_, {})) serve(id, std::move(request));
}

void Tenure::serve(CallId id, net::HttpRequest request) {
  const auto call = calls_.find(id);
  if (call == calls_.end()) return;
  if (!is_serving_) return (void)early_.emplace_back(id, std::move(request));
  auto channel = std::make_unique<Channel>(*this, id, call->second);
  runtime_.loop().post(
      [this, request = std::move(request), channel = std::move(channel)]() mutable {
        service::Service& service = runtime_.service();
        if (request.method != kRepairMethod) {
          return service.handle(std::move(request), std::move(channel));
        }
        const auto repair = decode<service::Repair>(request.body);
        if (repair) service.repair(*repair, std::move(channel));
      });
}

// A majority then still followed this member at some moment of the call.
bool Tenure::has_committed_since_arrival_of(CallId id) const {
  const auto call = calls_.find(id);
  return call != calls_.end() && commits_ended_ > call->second.commits_before;
}

void Tenure::answer(Parcel parcel) {
  const auto call = calls_.find(parcel.call);
  if (call == calls_.end()) return;
  const NodeId to = call->second.from;
  if (std::holds_alternative<StreamData>(parcel.head)) {
    call->second.untaken.push_back(parcel.body.back());
    // The forwarder may be this member's own, and it waits for the last owner to let go.
    parcel.body.back() = net::share(*parcel.body.back());
  }
  if (std::holds_alternative<Reply>(parcel.head) || std::holds_alternative<Ended>(parcel.head)) {
    calls_.erase(call);
  }
  parts_.send(to, std::move(parcel));
}

void Tenure::forget(CallId id) {
  if (const auto call = calls_.extract(id)) *call.mapped().is_wanted = false;
}

void Tenure::connection_closed(NodeId peer) {
  std::erase_if(calls_, [&](const auto& entry) {
    if (entry.second.from == peer) *entry.second.is_wanted = false;
    return entry.second.from == peer;
  });
}

void Tenure::end() {
  *has_ended_ = true;
  runtime_.loop().stop();
  for (const auto& [id, call] : std::exchange(calls_, {})) parts_.send(call.from, {id, Ended{}});
}

}  // namespace pledger::group
