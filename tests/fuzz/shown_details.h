// What must hold for any details that a wallet reads in a counterparty's message.
#pragma once

#include "base/check.h"
#include "contracts/pool/rules/details_json.h"
#include "disclosure/entries.h"

namespace pledger::fuzz {

inline void check_can_be_shown(const Bytes& packed) {
  // A disclosure has all of them.
  document::Json entry = document::Json::object();
  disclosure::add_details(entry, packed);
  document::Reader disclosed(entry);
  PLEDGER_CHECK(disclosure::details_of_entry(disclosed) == packed && disclosed.check());

  // The API has all but the marks that a wallet sets by itself, so an approver can state them.
  pool::Details details = pool::unpack_details(packed).value();
  document::Reader shown(details_json(details));
  details.passing = {};
  details.is_asked_again = false;
  details.shares.clear();
  details.overtaken_by = 0;
  PLEDGER_CHECK(pool::details_in(shown) == details && shown.check());
}

}  // namespace pledger::fuzz
