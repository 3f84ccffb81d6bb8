#include "relay/witnesses.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/seal_file.h"
#include "protocol/feed_signature.h"

namespace pledger::relay {
namespace {

// One more than must agree, so that a slow one costs nothing.
constexpr size_t kPolled = 3;
constexpr Duration kPatience = std::chrono::milliseconds(100);

}  // namespace

std::optional<std::vector<ByteView>> files_in(const protocol::FeedRange& range,
                                              const net::HttpResponse& reply) {
  auto files = protocol::split_feed_files(reply.body);
  if (!files || files->empty() || files->size() > range.count) return std::nullopt;
  return std::move(*files);
}

std::optional<SignedHeader> signed_header_in(const ledger::ValidatorSet& validators,
                                             const protocol::FeedRange& range,
                                             const net::HttpResponse& reply) {
  const auto files = files_in(range, reply);
  const auto signature = net::find_header(reply.headers, protocol::kFeedSignatureHeader);
  if (!files || !signature) return std::nullopt;
  const auto signer = protocol::signer_of_feed(validators, *files, *signature);
  if (!signer) return std::nullopt;
  SignedHeader last{.signer = static_cast<ValidatorId>(*signer),
                    .signature = std::string(*signature)};
  for (ledger::SealNumber number = range.first; const ByteView file : *files) {
    last.header = ledger::read_header(file).value();
    const bool is_whole =
        range.is_header_only || ledger::checked_content(last.header, ledger::Part::scan, file);
    if (last.header.number != number++ || !is_whole) return std::nullopt;
  }
  return last;
}

Witnesses::Witnesses(const FeedPorts& ports, ledger::SealNumber seal,
                     std::optional<SignedHeader> known, Callback<SignedHeader> done)
    : ports_(ports), done_(std::move(done)) {
  Canvass::Plan plan{
      .range = {.first = seal, .is_header_only = true},
      .at_once = known ? 1 : kPolled,
      .patience = kPatience,
      .is_due = [this, seal] { return !votes_.empty() || ports_.roster.newest_seal() >= seal; }};
  if (known) plan.heard = {known->signer};
  if (known && count(std::move(*known))) return;
  canvass_.emplace(ports, plan,
                   [this, range = plan.range](ValidatorId from, const net::HttpResponse& reply) {
                     note_if_unreadable(from, range, reply);
                     auto vote = signed_header_in(*ports_.roster.validators(), range, reply);
                     if (vote && count(*vote)) canvass_->stop();
                     return vote.has_value();
                   });
}

// One validator's word must not stop the relay, so it only says why it may be waiting.
void Witnesses::note_if_unreadable(ValidatorId from, const protocol::FeedRange& range,
                                   const net::HttpResponse& reply) {
  const auto files = files_in(range, reply);
  if (!files || files->front().empty() || is_known(ledger::Format{files->front().front()})) return;
  if (std::exchange(has_met_later_format_, true)) return;
  spdlog::error(
      "validator {} has seal {} in a format that this release cannot read; install the newest "
      "release",
      from, range.first);
}

// True once there are enough.
bool Witnesses::count(SignedHeader vote) {
  if (std::ranges::count(votes_, vote.signer, &SignedHeader::signer) > 0) return false;
  const ledger::SealHeader header = votes_.emplace_back(std::move(vote)).header;
  if (header != votes_.front().header) {
    spdlog::error("validators {} and {} have signed different seals {}; audit both",
                  votes_.front().signer, votes_.back().signer, header.number);
  }
  const size_t alike = std::ranges::count(votes_, header, &SignedHeader::header);
  if (alike < witnesses_needed(*ports_.roster.validators())) return false;
  ports_.loop.post(lifetime_.guard(
      [done = std::move(done_),
       first = *std::ranges::find(votes_, header, &SignedHeader::header)]() mutable {
        done(std::move(first));
      }));
  return true;
}

}  // namespace pledger::relay
