#include "callers.h"

#include "protocol/scan_reply.h"
#include "stand_in_feed.h"

namespace pledger::net_bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProofTime = 1s;
constexpr Duration kPauseBetweenConfirms = 500ms;  // As in a wallet.
constexpr Duration kLongestRead = 6s;
constexpr Duration kPauseAfterFailedRead = 250ms;

}  // namespace

Callers::Callers(const ledger::Charter& charter, ledger::Format format, uint32_t seed)
    : validators_(wallet::KnownValidators::of(charter)), format_(format), random_(seed) {}

Callers::~Callers() { loop_.stop(); }

void Callers::add(wallet::Endpoints endpoints, double transactions_per_s) {
  loop_.call([&] {
    Member& member = members_.emplace_back();
    member.transactions_per_s = transactions_per_s;
    member.transport = wallet::open_https_transport(
        loop_, std::make_shared<wallet::Endpoints>(std::move(endpoints)));
  });
}

void Callers::join(Duration within, bool reads_feed) {
  const size_t lanes = reads_feed ? wallet::FeedSources::kLanes : 0;
  loop_.call([&] {
    for (size_t index = 0; Member & member : members_) {
      loop_.after(within * index++ / members_.size(), [this, &member, lanes] {
        member.steps_to_join = 1 + lanes;
        member.client.emplace(loop_, *member.transport, validators_);
        member.client->confirm([this, &member, lanes](const protocol::Reply& reply) {
          for (size_t lane = 0; lane < lanes; ++lane) read_seal(member, lane, reply.seal);
          on_step_to_join(member);
        });
      });
    }
  });
}

void Callers::read_seal(Member& member, size_t lane, ledger::SealNumber seal) {
  const uint32_t source = member.client->feed_sources().of_lane(lane);
  const protocol::FeedRange range{.first = seal, .is_header_only = true};
  member.transport->get(
      source, range, kLongestRead, nullptr, [=, this, &member](const wallet::Response& response) {
        if (response.status == wallet::Response::kOk) {
          if (!protocol::read_scan_reply(range, response.body)) ++tally_.wrong;
          return on_step_to_join(member);
        }
        member.client->feed_sources().on_failed(source);
        loop_.after(kPauseAfterFailedRead, [=, this, &member] { read_seal(member, lane, seal); });
      });
}

void Callers::on_step_to_join(Member& member) {
  if (--member.steps_to_join == 0) ++tally_.joined;
}

void Callers::play(double slots_per_s, Duration span) {
  loop_.call([&] {
    const Instant now = loop_.now();
    for (Member& member : members_) {
      repeat(std::bind_front(&Callers::transact, this, std::ref(member)), member.transactions_per_s,
             now, now + span);
    }
    repeat([this](Instant) { use_slot(members_[random_() % members_.size()]); }, slots_per_s, now,
           now + span);
  });
}

void Callers::repeat(const std::function<void(Instant)>& act, double per_s, Instant due,
                     Instant end) {
  if (per_s == 0) return;
  due += Duration(std::llround(1e6 * std::exponential_distribution<>(per_s)(random_)));
  if (due >= end) return;
  loop_.after(due - loop_.now(), [=, this] {
    act(due);
    repeat(act, per_s, due, end);
  });
}

// The stand-ins give a transaction the position that its anchor names.
void Callers::transact(Member& member, Instant due) {
  ++tally_.begun;
  if (due > member.confirmed_at + kPauseBetweenConfirms) {
    member.confirmed_at = due;
    member.client->confirm([](const protocol::Reply&) {});
  }
  loop_.after(due + kProofTime - loop_.now(), [this, &member, due] {
    const ledger::Position position = random_();
    member.client->submit(
        ledger::Transaction{{.anchor = {position}, .format = format_}},
        [=, this](const protocol::Reply& reply) {
          if (reply.answer != protocol::Answer::judged || reply.receipt.position != position)
            ++tally_.wrong;
          tally_.waits.push_back(loop_.now() - due);
        },
        [this](ledger::Position fetched, const std::vector<ledger::TreeHash>& siblings) {
          if (siblings.empty() || siblings.front() != StandInFeed::sibling_of(fetched))
            ++tally_.wrong;
        });
  });
}

void Callers::use_slot(Member& member) {
  const ledger::Position position = random_();
  member.client->fetch(member.client->routes().best(),
                       random_() % validators_->set()->voters().size(),
                       {protocol::Fetch::Kind::row, position}, [=, this](const auto& fetched) {
                         if (!fetched) return;
                         ++tally_.slots;
                         if (fetched->siblings.at(0) != StandInFeed::sibling_of(position))
                           ++tally_.wrong;
                       });
}

Callers::Tally Callers::tally() {
  Tally copy;
  loop_.call([&] { copy = tally_; });
  return copy;
}

void Callers::clear_tally() {
  loop_.call([&] { tally_ = {}; });
}

}  // namespace pledger::net_bench
