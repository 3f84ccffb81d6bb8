#include "group/server/tenure.h"

#include <spdlog/spdlog.h>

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

Tenure::Tenure(Parts parts, std::shared_ptr<wallet::Storage> storage) : parts_(std::move(parts)) {
  parts_.replica.note_wallet_opening();
  office_ = parts_.charge.open(*this, std::move(storage));
}

void Tenure::post(Task task) {
  parts_.loop.post([has_ended = has_ended_, task = std::move(task)]() mutable {
    if (!*has_ended) task();
  });
}

void Tenure::post_after(Duration delay, Task task) {
  parts_.loop.after(delay, [has_ended = has_ended_, task = std::move(task)]() mutable {
    if (!*has_ended) task();
  });
}

void Tenure::resign() {
  post([this] { parts_.replica.resign(); });
}

void Tenure::on_opened(const Result<>& opened, bool is_store_damaged) {
  post([=, this] {
    // A copy will replace a store that is damaged, and the margin allows for that by itself.
    if (!is_store_damaged) parts_.on_opening(opened.has_value());
    has_opened_ = opened.has_value();
    if (has_opened_) {
      for (const auto& [id, request] : early_) office_->expect(request);
      return post_after(kLongestTakeover, [this] { start_serving(); });
    }
    spdlog::error("this member cannot open the {}, so it resigns: {}", parts_.charge.noun,
                  opened.error().message);
    post_after(kBeforeResigning, [this] { parts_.replica.resign(); });
  });
}

void Tenure::on_ready() {
  post([this] {
    spdlog::info("took over the {} in {} ms", parts_.charge.noun,
                 (parts_.loop.now() - began_) / 1ms);
    start_serving();
  });
}

void Tenure::watch(Loop& loop, wallet::Client& client) {
  loop.after(kBetweenReportsOfWaits, [this, &loop, &client] { watch(loop, client); });
  post([this, waits = LedgerWaits{client.longest_wait(), client.silence_on_records(),
                                  client.feed_sources().oldest_backlog()}] {
    parts_.replica.note_wallet_alive();
    parts_.on_waits(waits);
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
  calls_[id] = {from, std::make_shared<std::atomic<bool>>(true),
                parts_.replica.core().last().index};
  net::HttpRequest request = to_http(std::move(*head), parcel.body);
  // Nothing comes of a request until the group has saved it, which a deposed leader cannot do.
  const bool is_harmless = request.method == "GET" || request.method == kMonitorMethod ||
                           request.path() == "/v1/requests" ||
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
  if (!is_serving_) {
    if (has_opened_) office_->expect(request);
    return (void)early_.emplace_back(id, std::move(request));
  }
  office_->handle(std::move(request), std::make_unique<Channel>(*this, id, call->second));
}

// A majority then still followed this member at some moment of the call.
bool Tenure::has_committed_since_arrival_of(CallId id) const {
  const auto call = calls_.find(id);
  return call != calls_.end() && parts_.replica.committed() > call->second.log_before;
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
  office_->stop();
  for (const auto& [id, call] : std::exchange(calls_, {})) parts_.send(call.from, {id, Ended{}});
}

}  // namespace pledger::group
