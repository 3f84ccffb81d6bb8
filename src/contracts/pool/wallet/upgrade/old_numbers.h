// The serials and stamps that a copy read while it still ran release 0.5, and another copy did not.
// That release saved each as a request, and did not count it, so its number would be taken again.
#pragma once

#include <map>

#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

class OldNumbers {
 public:
  explicit OldNumbers(const wallet::Host& host) : host_(host) {}

  // The first of a line's numbers, from `next` on, that the store does not have as a request.
  uint64_t first_free(const Serial& next) { return first_free(next, decision_for, serials_); }
  uint64_t first_free(const Stamp& next) { return first_free(next, decision_of_stamp, stamps_); }

 private:
  using ByBorrower = std::map<MemberId, uint64_t>;

  // This release adds no such requests, so one search serves for each line.
  template <class Key>
  uint64_t first_free(Key next, Decision (*decision_of)(const Key&), ByBorrower& found) {
    if (const auto known = found.find(next.borrower); known != found.end())
      return std::max(next.number, known->second);
    for (uint64_t after_old = 0;; after_old = ++next.number) {
      const wallet::Request request = to_wallet(decision_of(next).request);
      const auto record = host_.find_record(request.operation, request.ref);
      if (!record) return next.number;
      if (*record != nullptr) continue;
      found[next.borrower] = after_old;
      return next.number;
    }
  }

  const wallet::Host& host_;
  ByBorrower serials_;
  ByBorrower stamps_;
};

}  // namespace pledger::pool
