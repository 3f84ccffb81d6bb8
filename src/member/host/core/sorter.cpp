#include "host/core/sorter.h"

namespace pledger::host {

Sorter::Sorter(Parts parts, const SharedSeal& from)
    : parts_(std::move(parts)),
      feed_(parts_.loop, parts_.workers, parts_.client, parts_.check_acts, parts_.newcomer),
      details_(parts_.loop, parts_.workers, parts_.client.feed_sources(),
               {notes::viewing_key(notes::spending_key(notes::random_seed()))},
               /*hides_member=*/true, [this] { sort_next(); }),
      searched_(from) {
  if (parts_.search != nullptr) details_.read_details_to(UINT64_MAX);
  feed_.start(from, lifetime_.guard(std::bind_front(&Sorter::receive, this)));
}

Task Sorter::hold() {
  is_held_ = true;
  return lifetime_.guard([this] {
    is_held_ = false;
    sort_next();
  });
}

void Sorter::receive(const Result<SharedSeal>& seal) {
  if (!seal) {
    error_ = seal.error();
    return sort_next();
  }
  ++unsorted_;
  details_.push(*seal);
}

// Callbacks get a task of their own, and are copied, since they may destroy all this.
void Sorter::sort_next() {
  if (is_sorting_ || is_held_) return;
  if (unsorted_ == 0 && error_) {
    is_sorting_ = true;
    return parts_.loop.post(lifetime_.guard(std::bind_front(parts_.on_error, *error_)));
  }
  const wallet::SealScanner::Scanned* next = details_.front();
  if (next == nullptr) return;
  is_sorting_ = true;
  searched_ = next->seal;
  auto done = lifetime_.guard(std::bind_front(&Sorter::on_hits, this));
  if (parts_.search != nullptr) return parts_.search->find(next->seal, std::move(done));
  parts_.loop.post(std::bind_front(std::move(done), std::vector<Search::Hit>()));
}

void Sorter::on_hits(const std::vector<Search::Hit>& hits) {
  const wallet::SealScanner::Scanned& sorted = *details_.front();
  const SharedSeal seal = sorted.seal;
  Parcels parcels;
  for (const Search::Hit& hit : hits) {
    Parcel& parcel = parcels.try_emplace(hit.seat, Parcel{seal->header}).first->second;
    parcel.letters.push_back({wallet::KeptLeaf::in(seal->tree, seal->tree.first() + hit.row),
                              hit.sender, hit.key_number, seal->rows.at(hit.row),
                              sorted.detail_at(hit.row)});
    PLEDGER_CHECK(parcel.letters.back().detail.has_value());
  }
  feed_.acknowledge(*seal);
  details_.pop();
  --unsorted_;
  is_sorting_ = false;
  Task go_on = lifetime_.guard([this] { sort_next(); });
  const auto on_seal = parts_.on_seal;
  on_seal(seal, std::move(parcels));
  go_on();
}

}  // namespace pledger::host
