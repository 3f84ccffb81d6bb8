#include "wallet/sync/feed.h"

#include <spdlog/spdlog.h>

#include "ledger/period_end.h"
#include "wallet/sync/feed_duties.h"

namespace pledger::wallet {
namespace {

constexpr size_t kReadingsAtOnce = 16;
// A shorter way is read sooner than a state is fetched.
constexpr ledger::SealNumber kLeastSkipped = 16;
// A reply up to this size is checked on the loop, since waking a worker would cost as much again.
// A wallet that catches up gets larger ones.
constexpr size_t kQuickBytes = 256 << 10;
constexpr size_t kMostRowsAhead = 64'000;

// A seal without rows still holds about as much memory as 50 do.
size_t weight_of(const SealView& seal) { return seal.rows.size() + 50; }

// Whether a period may end in the seals after `from`, up to `to`.
bool passes_a_period_end(const SealView& from, const SealView& to) {
  const auto next_ms = ledger::next_period_end(from.fields, from.header.unix_time_ms);
  return (next_ms && *next_ms <= to.header.unix_time_ms) ||
         ledger::namings_in(from.fields) != ledger::namings_in(to.fields);
}

}  // namespace

Feed::Feed(Loop& loop, Workers& workers, Client& client, ledger::ActCheck check_acts,
           std::optional<notes::Address> newcomer, std::shared_ptr<Commons> commons)
    : loop_(loop),
      workers_(workers),
      client_(client),
      check_acts_(std::move(check_acts)),
      newcomer_(newcomer),
      commons_(std::move(commons)),
      scans_(
          loop, client.feed_sources(), ledger::Part::scan, FileStream::AtEnd::poll,
          [this] { pump(); }, &client.seal_check()),
      asking_(
          loop, client, [] { return protocol::Confirm{}; },
          [this](const auto&) {
            watch_uncertified();
            return kAskInterval;
          }) {}

void Feed::start(const SharedSeal& from, Receiver receiver) {
  receiver_ = std::move(receiver);
  chain_.emplace(client_.validators().ledger, from, check_acts_, commons_);
  scans_.seek(chain_->needs_genesis() ? 1 : chain_->next());
  client_.observe(
      lifetime_.guard([this](uint32_t, const protocol::Reply& reply) { on_reply(reply); }));
  asking_.wake();
  if (from) learn_from(*from);
}

void Feed::certify_ahead() {
  ahead_.emplace(loop_, client_, [this] { pump(); });
}

void Feed::acknowledge(const SealView& seal) {
  rows_handed_out_ -= weight_of(seal);
  pump();
}

// The newest seal that a sound source gives has a certificate, so a wait for one at the ledger's
// end is short.
void Feed::watch_uncertified() {
  const ledger::SealNumber newest = client_.newest_seal();
  if (!chain_ || !lone_signer_ || newest == 0 || chain_->next() <= newest) return;
  if (++asks_without_certificate_ > 1) drop_uncertified();
}

void Feed::drop_uncertified() {
  spdlog::warn("no certificate covers what validator {} signed last; reading it again",
               lone_signer_.value());
  client_.seal_check().doubt(*lone_signer_);
  chain_.reset();
  give(fail(kUncertified, "no certificate covers the last seals"));
}

void Feed::on_reply(const protocol::Reply& reply) {
  if (!chain_) return;
  if (chain_->last()) look_for_recovery(client_, chain_->last()->header, reply, loop_.now());
  scans_.know(reply.seal);
  if (reply.state_seal <= reply.seal) state_seal_ = reply.state_seal;
  look_for_state();
}

bool Feed::may_skip_to(ledger::SealNumber seal) const {
  return newcomer_ && chain_ && chain_->last() && !chain_->needs_genesis() &&
         seal >= chain_->next() + kLeastSkipped &&
         chain_->last()->registry().find(*newcomer_) == nullptr;
}

// Reading goes on meanwhile, so a search that never ends costs only time.
void Feed::look_for_state() {
  if (state_seal_ == searched_from_ || !may_skip_to(state_seal_)) return;
  searched_from_ = state_seal_;
  fetch_state(state_seal_);
}

void Feed::fetch_state(ledger::SealNumber seal) {
  state_fetch_.emplace(loop_, workers_, client_, seal,
                       [this](FetchedSeal fetched) { on_state(std::move(fetched)); });
}

void Feed::on_state(FetchedSeal seal) {
  const ledger::SealNumber number = seal.header.number;
  const std::optional<ledger::PublicState>& state = seal.detail.state_before;
  if (!state || !may_skip_to(number)) return;
  const auto before = resume_view(client_.validators().ledger, state->header, state->frontier, {},
                                  state->fields, commons_);
  if (!before) return;
  // Only its act shows whether a change to what guards the pool's total was allowed.
  const bool passes_a_change =
      passes_a_period_end(*chain_->last(), **before) ||
      !check_acts_(client_.validators().ledger, chain_->last()->fields, (*before)->fields, {});
  has_cut_skip_short_ |= passes_a_change;
  if (passes_a_change || (*before)->registry().find(*newcomer_) != nullptr) {
    const ledger::SealNumber earlier = ledger::state_seal_of((*before)->fields);
    if (earlier < number && may_skip_to(earlier)) fetch_state(earlier);
    return;
  }
  const std::shared_ptr<const Backing> backing = seal.backing;
  const auto view = chain_->skip_to(std::move(seal), *before);
  // If an uncertified seal is true, reading will come to the same fault.
  if (!view && (view.error().code == "bad_seal" || !backing->certifies(number))) return;
  if (!view) return stop(view.error());
  note_backing(number, *backing);
  readings_.clear();
  rows_handed_out_ += weight_of(**view);
  give(view);
  learn_from(**view);
  search_again();
  pump();
}

void Feed::compare_with_genesis() {
  const std::optional<FeedFile> file = scans_.take();
  if (!file) return;
  const Result<FetchedSeal> genesis = read_files(*file, std::nullopt);
  const Result<> compared = genesis ? chain_->compare_with_genesis(*genesis) : Result<>{};
  if (!compared && compared.error().code != "bad_seal") {
    note_backing(1, *genesis->backing);
    return stop_at(genesis->header, compared.error());
  }
  if (chain_->needs_genesis()) scans_.reject(1);
}

void Feed::pump() {
  if (chain_ && chain_->needs_genesis()) compare_with_genesis();
  if (chain_ && chain_->needs_genesis()) return;
  while (chain_) {
    if (!readings_.empty() && *readings_.front() && rows_handed_out_ <= kMostRowsAhead &&
        may_link_next()) {
      link_next();
    } else if (readings_.size() >= kReadingsAtOnce || !read_next()) {
      break;
    }
  }
  look_for_state();
}

bool Feed::read_next() {
  const ledger::SealNumber number = chain_->next() + readings_.size();
  if (scans_.next() != number) scans_.seek(number);
  auto file = scans_.take();
  if (!file) return false;
  const Reading reading = readings_.emplace_back(std::make_shared<Reading::element_type>());
  if (file->reply->size() <= kQuickBytes) {
    *reading = read_files(*file, std::nullopt);
    return true;
  }
  offload(
      workers_, loop_, [file = std::move(*file)] { return read_files(file, std::nullopt); },
      lifetime_.guard([this, reading](Result<FetchedSeal> seal) {
        *reading = std::move(seal);
        pump();
      }));
  return true;
}

bool Feed::may_link_next() {
  Result<FetchedSeal>& next = **readings_.front();
  if (!ahead_ || !next || next->backing->certifies(next->header.number)) return true;
  const std::optional<CertifiedHeaders::Known> known = ahead_->find(next->header.number);
  if (!known) return false;
  if (known->hash == hash_of(next->header)) {
    next->backing = known->backing;
  } else {
    client_.seal_check().doubt(next->backing->signer);
    next = fail("bad_seal", "a certificate covers another seal in its place");
  }
  return true;
}

void Feed::link_next() {
  Result<FetchedSeal> fetched = std::move(**readings_.front());
  readings_.pop_front();
  if (!fetched) return reject(fetched.error());
  if (fetched->header.previous != chain_->last_hash()) return on_unlinked(*fetched);
  const SharedSeal before = chain_->last();
  const ledger::SealHeader header = fetched->header;
  const std::shared_ptr<const Backing> backing = fetched->backing;
  const auto seal = chain_->extend(std::move(*fetched));
  if (!seal && seal.error().code == "bad_seal") return reject(seal.error());
  note_backing(header.number, *backing);
  if (!seal) return stop_at(header, seal.error());
  rows_handed_out_ += weight_of(**seal);
  give(seal);
  learn_from(**seal);
  if (ledger::state_seal_of((*seal)->fields) == (*seal)->header.number ||
      (has_cut_skip_short_ && passes_a_period_end(*before, **seal))) {
    search_again();
  }
}

// Either this seal or the chain's last is false, and only a whole certificate can say which.
void Feed::on_unlinked(const FetchedSeal& seal) {
  const ledger::SealNumber number = seal.header.number;
  const Backing& backing = *seal.backing;
  if (!backing.certifies(number)) client_.seal_check().doubt(backing.signer);
  if (lone_signer_) return drop_uncertified();
  if (backing.certifies(number) &&
      check_certificate(*client_.validators().set(), *backing.certificate)) {
    return stop(contradiction(number - 1));
  }
  reject({"bad_seal", "it does not follow the seal before it"});
}

void Feed::note_backing(ledger::SealNumber seal, const Backing& backing) {
  lone_signer_ = backing.certifies(seal) ? std::nullopt : std::optional(backing.signer);
  if (!lone_signer_) asks_without_certificate_ = 0;
}

void Feed::search_again() {
  if (std::exchange(has_cut_skip_short_, false)) searched_from_ = 0;
}

void Feed::learn_from(const SealView& seal) {
  if (newcomer_) chain_->abridge_for(*newcomer_);
  const Result<> learnt = learn_from_seal(client_, seal);
  if (!learnt) stop_at(seal.header, learnt.error());
}

void Feed::give(Result<SharedSeal> seal) {
  loop_.post(lifetime_.guard([receiver = receiver_, seal = std::move(seal)] { receiver(seal); }));
}

void Feed::reject(const Error& error) {
  const ledger::SealNumber seal = chain_->next();
  spdlog::warn("fetching seal {} again from another source: {}", seal, error.message);
  readings_.clear();
  scans_.reject(seal);
}

// One validator's word must not stop a wallet.
void Feed::stop_at(const ledger::SealHeader& seal, const Error& error) {
  if (!lone_signer_) return stop(error);
  if (seal.number > client_.newest_seal()) return drop_uncertified();
  inquiry_.emplace(loop_, client_, seal, error, [this, error](bool is_true) {
    inquiry_.reset();
    is_true ? stop(error) : drop_uncertified();
  });
  chain_.reset();
}

void Feed::stop(const Error& error) {
  spdlog::error("the feed has stopped: {}", error.message);
  chain_.reset();
  give(fail(error));
}

}  // namespace pledger::wallet
