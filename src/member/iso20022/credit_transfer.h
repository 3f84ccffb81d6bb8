// Writes pain.001.001.09, by which a bank's payment hub is asked to wire money.
#pragma once

#include <vector>

#include "iso20022/account.h"
#include "notes/amount.h"

namespace pledger::iso20022 {

inline constexpr std::string_view kCurrency = "USD";  // The pool has no other.

// Ids have at most 35 characters, and the remittance 140. Accounts have passed `check_account`.
struct Transfer {
  std::string instruction_id;
  std::string end_to_end_id;
  std::string uetr;
  notes::Amount amount;
  Account creditor;
  std::string remittance;
};

// The transfers that are to be made on one day.
struct Batch {
  std::string id;
  std::string date;  // Such as "2027-04-08".
  std::vector<Transfer> transfers;
};

struct Initiation {
  std::string id;
  uint64_t created_ms = 0;
  Account debtor;
  std::vector<Batch> batches;  // Neither this nor any of them is empty.
};

// All its amounts must add up to at most notes::kMaxAmount.
std::string write_initiation(const Initiation& initiation);

// These bytes in the form of a UUID of version 4, which a UETR must have.
std::string uetr_of(std::array<uint8_t, 16> bytes);

}  // namespace pledger::iso20022
