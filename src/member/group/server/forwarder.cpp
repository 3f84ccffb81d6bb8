#include "group/server/forwarder.h"

#include "base/overloaded.h"
#include "crypto/random.h"
#include "service/api/page_files.h"
#include "service/api/recent_calls.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookAgain = 10ms;
constexpr Duration kBetweenSweeps = 250ms;
// A leader that has resigned is still named by the others until their timers run out.
constexpr Duration kLongestAfterDecline = 5s;
// A new leader answers 503 until it has caught up, for which validators may have to restart.
constexpr Duration kLongestPutOff = 20s;
constexpr Duration kAfterPutOff = 250ms;
constexpr unsigned kMostTries = 5;
constexpr size_t kFewWaiting = 64;
constexpr size_t kMostHeldBytes = 256 << 20;
constexpr size_t kNoUpload = 16 << 10;  // The limit on connections bounds bodies as small as this.
constexpr size_t kMostBytesOfShare = 64 << 20;  // Passed by one call at most.
constexpr size_t kMostCallsOfShare = 1'000;

void send_error(service::Channel& channel, const Error& error) {
  channel.send(service::guarded(service::error_reply(error)));
}

bool is_refusal(const Reply& reply) { return reply.status >= 400 && reply.status < 500; }

const Error kNoLeader{"no_leader",
                      "this member of the wallet's group has no leader: try again, or try another"};

}  // namespace

Forwarder::Forwarder(Loop& loop, FindLeader find_leader, ExpectsLeader expects_leader, Send send)
    : loop_(loop),
      find_leader_(std::move(find_leader)),
      expects_leader_(std::move(expects_leader)),
      send_(std::move(send)),
      next_id_(crypto::random<CallId>()),
      alarm_(loop, [this] { on_new_leader(); }),
      sweep_(loop, [this] { drop_abandoned(); }),
      pacing_(loop, [this] { report_taken(); }) {}

Result<std::shared_ptr<void>> Forwarder::take_room(const std::string& share, size_t bytes) {
  const auto found = share.empty() ? shares_.end() : shares_.find(share);
  const Share used = found == shares_.end() ? Share() : found->second;
  if (bytes > kNoUpload && (held_bytes_ + bytes > kMostHeldBytes || used.bytes > kMostBytesOfShare))
    return fail("busy", "too many uploads are under way: try again in a moment");
  if (used.calls >= kMostCallsOfShare)
    return fail("busy", "too many calls to this wallet: try again in a moment");
  const auto own = shares_.try_emplace(share).first;
  ++own->second.calls;
  own->second.bytes += bytes;
  held_bytes_ += bytes;
  return std::shared_ptr<void>(nullptr, [this, own, bytes](void*) {
    held_bytes_ -= bytes;
    own->second.bytes -= bytes;
    if (--own->second.calls == 0) shares_.erase(own);
  });
}

void Forwarder::take(net::HttpRequest request, bool may_repeat,
                     std::unique_ptr<service::Channel> channel, const std::string& share) {
  auto room = take_room(share, request.body.size());
  if (!room) return send_error(*channel, room.error());
  // It goes first, so that it counts in place of any that the client sent.
  request.headers.emplace(request.headers.begin(), service::kCallHeader,
                          std::to_string(crypto::random<uint64_t>()));
  wait({{0, std::move(request.method), std::move(request.target), to_wire(request.headers),
         std::move(request.client_host)},
        net::share(std::move(request.body)),
        std::move(channel),
        may_repeat,
        std::move(*room)});
  if (waiting_.size() < kFewWaiting) send_waiting();  // Otherwise the alarm soon does, for all.
}

// The page is the leader's, like the API. But this member's can tell a clerk where else to go.
void Forwarder::give_up(const Call& call) {
  const net::HttpRequest asked{.target = call.request.target};
  const auto page = call.request.method == "GET" ? service::page_at(asked.path()) : std::nullopt;
  if (page) return call.channel->send(service::guarded(*page));
  send_error(*call.channel, call.may_have_acted ? service::lost_with_its_leader() : kNoLeader);
}

void Forwarder::wait(Call call) {
  if (call.tries == kMostTries) return give_up(call);
  waiting_.push_back(std::move(call));
  alarm_.ring_by(loop_.now() + kLookAgain);
}

void Forwarder::send_waiting() {
  const std::optional<Leader> leader = find_leader_();
  if (!leader && expects_leader_()) return alarm_.ring_by(loop_.now() + kLookAgain);
  for (Call& call : std::exchange(waiting_, {})) {
    const bool has_declined = call.declined_at && call.sent_to == leader;
    if (loop_.now() < call.not_before ||
        (has_declined && loop_.now() - *call.declined_at < kLongestAfterDecline)) {
      waiting_.push_back(std::move(call));
      alarm_.ring_by(loop_.now() + kLookAgain);
      continue;
    }
    // A client that has gone may have sent its next call elsewhere, which this one must not follow.
    if (!leader || has_declined || (call.tries > 0 && !call.channel->is_open())) {
      give_up(call);
      continue;
    }
    // Each try has an id of its own, so a late answer to an earlier one is ignored.
    const CallId id = next_id_++;
    ++call.tries;
    call.sent_to = leader;
    call.declined_at.reset();
    call.request.term = leader->term;
    send_(leader->member, {id, call.request, {call.body}});
    sent_.emplace(id, std::move(call));
    sweep_.ring_by(loop_.now() + kBetweenSweeps);
  }
}

// The leader cannot see a client go, and would keep its search or its event stream. A call that
// changes something is left to finish, as on one machine.
void Forwarder::drop_abandoned() {
  for (auto next = sent_.begin(); next != sent_.end();) {
    const auto& [id, call] = *next++;
    if ((call.request.method != "GET" && !call.is_streaming) || call.channel->is_open()) continue;
    send_(call.sent_to->member, {id, ClientGone{}});
    remove(id);
  }
  if (!sent_.empty()) sweep_.ring_by(loop_.now() + kBetweenSweeps);
}

// A leader that is only late keeps its calls, until another leads or none is expected.
void Forwarder::on_new_leader() {
  send_waiting();
  if (const std::optional<Leader> leader = find_leader_()) {
    lose_if([&](const Leader& asked) { return asked != *leader; });
  } else if (!expects_leader_()) {
    lose_if([](const Leader&) { return true; });
  }
}

void Forwarder::connection_closed(NodeId peer) {
  lose_if([&](const Leader& asked) { return asked.member == peer; });
}

void Forwarder::lose_if(const std::function<bool(const Leader&)>& is_lost) {
  std::vector<CallId> lost;
  for (const auto& [id, call] : sent_) {
    if (is_lost(*call.sent_to)) lost.push_back(id);
  }
  for (const CallId id : lost) {
    send_(sent_.at(id).sent_to->member, {id, ClientGone{}});
    lose(id);
  }
}

Forwarder::Call Forwarder::remove(CallId id) { return std::move(sent_.extract(id).mapped()); }

void Forwarder::lose(CallId id) {
  Call call = remove(id);
  if (call.is_streaming) return;  // The stream breaks off, and its client asks again.
  if (call.request.method != "GET" && !std::exchange(call.may_have_acted, true))
    call.request.headers.push_back({service::kInDoubtHeader, "1"});
  call.may_repeat ? wait(std::move(call)) : give_up(call);
}

// It is not counted as a try, since no leader was lost.
void Forwarder::put_off(Call call) {
  call.put_off_since = call.put_off_since.value_or(loop_.now());
  if (loop_.now() - *call.put_off_since > kLongestPutOff) return give_up(call);
  call.not_before = loop_.now() + kAfterPutOff;
  --call.tries;
  wait(std::move(call));
}

void Forwarder::receive(NodeId from, Parcel parcel) {
  const CallId id = parcel.call;
  const auto found = sent_.find(id);
  if (found == sent_.end() || found->second.sent_to->member != from) return;
  Call& call = found->second;
  std::visit(
      Overloaded{[&](Reply& reply) {
                   if (call.is_streaming) return remove(id).channel->end_stream(/*is_whole=*/true);
                   // A refusal says that nothing was entered, which holds for this try alone.
                   if (call.may_have_acted && is_refusal(reply)) return give_up(remove(id));
                   if (call.may_have_acted && reply.status == 503) return put_off(remove(id));
                   remove(id).channel->send(
                       {reply.status, from_wire(std::move(reply.headers)), std::move(parcel.body)});
                 },
                 [&](StreamBegins& stream) {
                   call.is_streaming = true;
                   call.channel->begin_stream(from_wire(std::move(stream.headers)));
                 },
                 [&](StreamData&) { on_stream_data(call, std::move(parcel.body)); },
                 [&](Ended&) { lose(id); },
                 [&](NotTaken&) {
                   call.declined_at = loop_.now();
                   wait(remove(id));
                 },
                 [](auto&) {}},
      parcel.head);
}

void Forwarder::on_stream_data(Call& call, std::vector<net::SharedBytes> chunks) {
  call.untaken.emplace_back(chunks.empty() ? nullptr : chunks.back());
  pacing_.ring_by(loop_.now() + kLookAgain);
  for (net::SharedBytes& chunk : chunks) call.channel->write(std::move(chunk));
}

void Forwarder::report_taken() {
  for (auto& [id, call] : sent_) {
    for (; !call.untaken.empty() && call.untaken.front().expired(); call.untaken.pop_front()) {
      send_(call.sent_to->member, {id, Taken{}});
    }
    if (!call.untaken.empty()) pacing_.ring_by(loop_.now() + kLookAgain);
  }
}

}  // namespace pledger::group
