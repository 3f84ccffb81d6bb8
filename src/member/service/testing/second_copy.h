#pragma once

#include <gtest/gtest.h>

#include "service/testing/test_service.h"

namespace pledger::service {

// Has a service that was made beside another of its member run as a second copy of that wallet. It
// gets a new store, since its first start may have saved that it was restored from the seed.
inline void start_as_a_copy(TestService& copy) {
  copy.storage = std::make_shared<wallet::MemoryStorage>();
  for (const auto& [name, role] : {std::pair("viewer", Role::view), {"enterer", Role::enter}})
    ASSERT_TRUE(Staff::install(*copy.storage, {name, {role}, "", hash_token(name)}));
  ASSERT_TRUE(Provenance{.has_place = true}.save(*copy.storage));
  copy.cut_power_and_restart();
  copy.wait_until_ready();
}

}  // namespace pledger::service
