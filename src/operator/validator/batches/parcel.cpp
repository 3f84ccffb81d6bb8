#include "validator/batches/parcel.h"

namespace pledger::validator {
namespace {

size_t tags_for_each(const Receivers& receivers) {
  return receivers.tags.size() / receivers.ids.size();
}

}  // namespace

Receivers receivers_of(const SignedBody& body, std::span<const ValidatorId> ids) {
  Receivers receivers{{ids.begin(), ids.end()}};
  for (const ValidatorId id : ids)
    std::ranges::copy(body.copy_for(id).tags, std::back_inserter(receivers.tags));
  return receivers;
}

bool is_well_addressed(const Parcel& parcel, size_t id_limit) {
  std::vector<bool> is_named(id_limit);
  const auto is_new = [&](ValidatorId id) {
    if (id >= id_limit || is_named[id]) return false;
    is_named[id] = true;
    return true;
  };
  const auto fits = [&](const Receivers& receivers) {
    return receivers.tags.size() == receivers.ids.size() * parcel.copy.tags.size() &&
           std::ranges::all_of(receivers.ids, is_new);
  };
  return parcel.copy.tags.size() <= parcel.copy.body->attestations.size() &&
         fits(parcel.receivers) && std::ranges::all_of(parcel.onward, [&](const Receivers& next) {
           return !next.ids.empty() && fits(next);
         });
}

BodyCopy copy_for(const Receivers& receivers, size_t place, const BodyId& id, SharedBody body) {
  const size_t each = tags_for_each(receivers);
  const auto tags = std::span(receivers.tags).subspan(place * each, each);
  return {id, std::move(body), {tags.begin(), tags.end()}};
}

Parcel parcel_for_first(const Receivers& receivers, const BodyId& id, SharedBody body) {
  const auto tags = std::span(receivers.tags).subspan(tags_for_each(receivers));
  return {copy_for(receivers, 0, id, std::move(body)),
          {{receivers.ids.begin() + 1, receivers.ids.end()}, {tags.begin(), tags.end()}}};
}

}  // namespace pledger::validator
