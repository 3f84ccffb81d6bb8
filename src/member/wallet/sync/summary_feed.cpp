#include "wallet/sync/summary_feed.h"

#include <spdlog/spdlog.h>

#include "wallet/sync/chain.h"
#include "wallet/sync/feed_duties.h"

namespace pledger::wallet {
namespace {

// A summary up to this size is read on the loop, since waking a worker would cost as much again.
constexpr size_t kQuickSummaryBytes = 32 << 10;

}  // namespace

SummaryFeed::SummaryFeed(Loop& loop, Workers& workers, Client& client, const SharedSeal& from,
                         const HintSearch& search, ledger::SealNumber last_single,
                         Receiver receiver)
    : loop_(loop),
      workers_(workers),
      client_(client),
      receiver_(std::move(receiver)),
      last_{from, search},
      certified_(last_),
      files_(
          loop, client.feed_sources(), ledger::Part::scan, FileStream::AtEnd::poll,
          [this] { read_next(); }, &client.seal_check()),
      asking_(
          loop, client, [] { return protocol::Confirm{}; },
          [this](const auto&) {
            watch_uncertified();
            return kAskInterval;
          }) {
  files_.ask_for_summaries(last_single);
  files_.seek(from->header.number + 1);
  client_.observe(lifetime_.guard([this](uint32_t, const protocol::Reply& reply) {
    look_for_recovery(client_, last().header, reply, loop_.now());
    if (!is_stopped_) files_.know(reply.seal);
  }));
  asking_.wake();
}

void SummaryFeed::read_next() {
  std::optional<FeedFile> file =
      is_reading_ || is_stopped_ || inquiry_ ? std::nullopt : files_.take();
  if (!file) return;
  is_reading_ = true;
  const bool is_quick = file->bytes.size() <= kQuickSummaryBytes;
  auto read = [file = std::move(*file), from = last_]() mutable {
    auto searched = from.search.read(file.bytes, from.seal);
    return Reading{std::move(file), std::move(from.search), std::move(searched)};
  };
  auto done = lifetime_.guard([this](Reading reading) {
    is_reading_ = false;
    on_read(std::move(reading));
    read_next();
  });
  if (!is_quick) return offload(workers_, loop_, std::move(read), std::move(done));
  loop_.post([done, reading = read()]() mutable { done(std::move(reading)); });
}

void SummaryFeed::on_read(Reading reading) {
  auto& [file, search, searched] = reading;
  if (!searched && searched.error().code == "bad_seal") return on_bad(file, searched.error());
  const bool is_certified = file.backing->certifies(file.seal);
  lone_signer_ = is_certified ? std::nullopt : std::optional(file.backing->signer);
  asks_without_certificate_ = is_certified ? 0 : asks_without_certificate_;
  const ledger::SealHeader header = ledger::read_header(file.bytes).value();
  if (!searched) return stop_at(header, searched.error());
  last_ = {searched->view, std::move(search)};
  if (is_certified) certified_ = last_;
  const Result<> learnt = learn_from_seal(client_, last());
  receiver_.on_summary(std::move(*searched), is_certified);
  if (!learnt) stop_at(header, learnt.error());
}

// Either this summary or the last is false. The signed header of a single seal shows which.
void SummaryFeed::on_bad(const FeedFile& file, const Error& error) {
  const ledger::SealNumber next = last().header.number + 1;
  const Backing& backing = *file.backing;
  if (file.seal == next &&
      ledger::read_header(file.bytes).value().previous != hash_of(last().header)) {
    if (!backing.certifies(next)) client_.seal_check().doubt(backing.signer);
    if (lone_signer_) return drop_uncertified();
    if (backing.certifies(next) &&
        check_certificate(*client_.validators().set(), *backing.certificate)) {
      return stop(contradiction(next - 1));
    }
  }
  spdlog::warn("fetching seal {} again from another source: {}", next, error.message);
  files_.ask_for_summaries(next);
  files_.reject(next);
}

void SummaryFeed::watch_uncertified() {
  const ledger::SealNumber newest = client_.newest_seal();
  if (is_stopped_ || is_reading_ || inquiry_ || !lone_signer_ || newest == 0 ||
      last().header.number < newest)
    return;
  if (++asks_without_certificate_ > 1) drop_uncertified();
}

void SummaryFeed::drop_uncertified() {
  spdlog::warn("no certificate covers what validator {} signed after seal {}; reading it again",
               lone_signer_.value(), certified_.seal->header.number);
  client_.seal_check().doubt(*std::exchange(lone_signer_, {}));
  asks_without_certificate_ = 0;
  last_ = certified_;
  files_.reject(last().header.number + 1);
  receiver_.on_doubt();
}

// As in Feed::stop_at.
void SummaryFeed::stop_at(const ledger::SealHeader& seal, const Error& error) {
  if (!lone_signer_) return stop(error);
  if (seal.number > client_.newest_seal()) return drop_uncertified();
  inquiry_.emplace(loop_, client_, seal, error, [this, error](bool is_true) {
    inquiry_.reset();
    is_true ? stop(error) : drop_uncertified();
  });
}

void SummaryFeed::stop(const Error& error) {
  spdlog::error("the feed has stopped: {}", error.message);
  is_stopped_ = true;
  receiver_.on_failure(error);
}

}  // namespace pledger::wallet
