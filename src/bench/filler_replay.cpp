#include "bench/filler_replay.h"

namespace pledger::bench {
namespace {

using wallet::FetchedSeal;
using wallet::SharedSeal;
using wallet::TreeStep;

constexpr size_t kMakingsAtOnce = 16;

auto other_filler() { return fail("other_filler", "the ledger was aged with other options"); }

TreeStep step_after(const wallet::SealView& seal, const KnownFiller& filler) {
  using enum TreeStep::Keep;
  return TreeStep(seal.tree.frontier(), filler.has_owners ? everything : for_old_leaves);
}

}  // namespace

FillerReplay::FillerReplay(Loop& loop, Workers& workers, wallet::Transport& transport,
                           wallet::Client& client, KnownFiller filler)
    : loop_(loop),
      workers_(workers),
      client_(client),
      filler_(std::move(filler)),
      scans_(
          loop, transport, ledger::Part::scan, wallet::FileStream::AtEnd::stop, [this] { pump(); },
          &client.validators()) {}

void FillerReplay::start(const SharedSeal& from, Receiver receiver) {
  receiver_ = std::move(receiver);
  view_ = from;
  tree_ = step_after(*from, filler_);
  client_.confirm(lifetime_.guard([this](const protocol::Reply& reply) {
    if (reply.seal < filler_.last) return give(other_filler());
    scans_.seek(filler_.last);
    scans_.know(filler_.last);
  }));
}

void FillerReplay::acknowledge(const wallet::SealView& seal) {
  backlog_.remove(seal);
  pump();
}

void FillerReplay::pump() {
  if (!last_header_) {
    const auto file = scans_.take();
    if (!file) return;
    const auto header = ledger::read_header(file->bytes);
    if (!header) return scans_.reject(filler_.last);
    last_header_ = *header;
  }
  while (receiver_ && !makings_.empty() && *makings_.front() && !backlog_.is_full()) {
    if (const Result<> linked = link_next(); !linked) give(fail(linked.error()));
  }
  while (makings_.size() < kMakingsAtOnce && next_ + makings_.size() <= filler_.last) {
    const ledger::SealNumber number = next_ + makings_.size();
    const Making making = makings_.emplace_back(std::make_shared<Making::element_type>());
    offload(
        workers_, loop_, [make = filler_.make, number] { return make(number); },
        lifetime_.guard([this, making](FetchedSeal seal) {
          *making = std::move(seal);
          pump();
        }));
  }
}

Result<> FillerReplay::link_next() {
  FetchedSeal seal = std::move(**makings_.front());
  makings_.pop_front();
  const ledger::SealNumber number = next_++;
  for (const ledger::ScanRow& row : seal.scan.rows) tree_.append(row.leaf);
  std::ranges::move(seal.scan.changes, std::back_inserter(changes_));
  if (!filler_.has_owners && number != filler_.last) return {};

  const ledger::Frontier& grown = tree_.frontier();
  seal.header = {.number = number,
                 .unix_time_ms = view_->header.unix_time_ms,
                 .end = grown.size,
                 .root = grown.root()};
  seal.header.format = ledger::Format::v1;  // As all filler is.
  if (number == filler_.last) {
    if (last_header_->root != seal.header.root) return other_filler();
    seal.header = *last_header_;
  }
  if (!filler_.has_owners) seal.scan.rows.clear();
  seal.scan.changes = std::exchange(changes_, {});
  auto view = wallet::view_after(view_->ledger, view_, std::move(seal), std::move(tree_));
  PLEDGER_TRY(view);
  view->tags.peer.clear();  // No row of filler has a counterparty.
  view_ = std::make_shared<const wallet::SealView>(std::move(*view));
  tree_ = step_after(*view_, filler_);
  backlog_.add(*view_);
  give(view_);
  return {};
}

void FillerReplay::give(Result<SharedSeal> seal) {
  loop_.post(lifetime_.guard([receiver = receiver_, seal] { receiver(seal); }));
  if (!seal) receiver_ = nullptr;
}

}  // namespace pledger::bench
