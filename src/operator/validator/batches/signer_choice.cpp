#include "validator/batches/signer_choice.h"

#include "validator/batches/regions.h"

namespace pledger::validator {
namespace {

constexpr Duration kNoise = 4ms;

}  // namespace

std::vector<ValidatorId> quickest_signers(const Context& context,
                                          std::vector<ValidatorId> candidates) {
  const auto delay = [&](ValidatorId peer) { return context.distances.expected(peer); };
  const auto keep_the_quick = [&] {
    const auto among_best = candidates.begin() + std::ssize(candidates) / 10;
    std::ranges::nth_element(candidates, among_best, {}, delay);
    const Duration limit = 2 * delay(*among_best) + kNoise;
    std::erase_if(candidates, [&](ValidatorId peer) { return delay(peer) > limit; });
  };
  keep_the_quick();  // A near peer that has stopped answering is no better than a far one.
  candidates = in_nearest_region(context, std::move(candidates));
  keep_the_quick();
  return candidates;
}

}  // namespace pledger::validator
