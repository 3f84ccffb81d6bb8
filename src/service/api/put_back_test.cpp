// A wallet whose whole machine is put back from an image, so that only the ledger can tell it so.
#include "crypto/random.h"
#include "service/testing/story.h"
#include "testing/known_bug.h"

namespace pledger::service {
namespace {

using Image = std::shared_ptr<wallet::MemoryStorage>;

class PutBack : public Story {
 protected:
  Image take_image() {
    loop.run_for(2s);
    return storage->after_power_cut();
  }
  void start_on(const Image& image) {
    storage = image;
    cut_power_and_restart();
  }
  bool is_restored_on(const Image& image) {
    start_on(image);
    wait_until_ready();
    return call("", "GET /readyz").text == "restored\n";
  }
  // The store as if it had been running while the others made their marks.
  Image after_meeting_other_copies(const Image& image) {
    const Provenance with_copies{.has_met_other_copy = true};
    EXPECT_TRUE(with_copies.save(*image));
    start_on(image);
    wait_until_ready();
    Image met = take_image();
    EXPECT_TRUE(with_copies.save(*met));
    EXPECT_TRUE(Staff::install(
        *met, {"administrator", {Role::administer}, "", hash_token("administrator")}));
    return met;
  }
  // Another store of the party, which enters requests while the first is stopped.
  Image new_copy() {
    const Image copy = std::make_shared<wallet::MemoryStorage>();
    EXPECT_TRUE(Staff::install(*copy, {"enterer", {Role::enter}, "", hash_token("enterer")}));
    EXPECT_TRUE(Provenance{.has_met_other_copy = true}.save(*copy));
    return copy;
  }
  // Its transaction is on its way when the machine fails, and arrives after the delay.
  void send_slowly(net::HttpRequest request, Duration delay = 20s) {
    for (auto& validator : network.validators) validator.extra_delay = delay;
    begin(std::move(request));
    loop.run_for(2s);
    for (auto& validator : network.validators) validator.extra_delay = {};
  }
  void lose_a_slow_draw(const std::string& ref) {
    send_slowly(request_by("enterer", "POST /v1/requests", draw(ref, "1").dump()));
  }
  Response administer(std::string_view line, const json& body = {}) {
    return call("administrator", line, body);
  }
  json are_changes_recorded() { return administer("GET /v1/clerks").json()["recorded"]; }

  std::vector<wallet::FakeNetwork::Envelope> transactions_sent() {
    auto sent = network.envelopes;
    std::erase_if(sent,
                  [](auto& one) { return !std::holds_alternative<ledger::Record>(one.call); });
    return sent;
  }
};

using Change = std::pair<std::string, json>;
class EachChange : public PutBack, public ::testing::WithParamInterface<Change> {};

TEST_P(EachChange, IsMissedByAnEarlierImageAndByNoLaterOne) {
  const Image before = take_image();
  const Response changed = administer(GetParam().first, GetParam().second);
  ASSERT_THAT(changed.status, ::testing::AnyOf(200, 201));
  EXPECT_FALSE(is_restored_on(storage->after_power_cut()));
  EXPECT_TRUE(is_restored_on(before));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

INSTANTIATE_TEST_SUITE_P(PutBack, EachChange,
                         ::testing::Values(Change{"DELETE /v1/clerks/enterer", {}},
                                           Change{"POST /v1/clerks", {{"name", "joiner"}}},
                                           Change{"PATCH /v1/clerks/both", {{"roles", {"view"}}}},
                                           Change{"POST /v1/clerks/enterer/token", {}},
                                           Change{"DELETE /v1/clerks/enterer/token", {}},
                                           Change{"PUT /v1/policy",
                                                  {{"approval_above", "100.00"}}}));

TEST_F(PutBack, AClerkIsRemovedAtOnceWithNoLedgerAndTheMarkFollowsEvenAfterARestart) {
  const Image before = take_image();
  set_validators(Validator::unavailable);
  const auto removal = begin(request_by("administrator", "DELETE /v1/clerks/enterer"));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
  loop.run_for(11s);
  EXPECT_EQ(removal->status, 202);
  EXPECT_EQ(removal->json()["recorded"], false);

  cut_power_and_restart();
  EXPECT_EQ(are_changes_recorded(), false);
  EXPECT_EQ(administer("DELETE /v1/clerks/both").status, 202);
  set_validators(Validator::up);
  loop.run_for(30s);
  EXPECT_EQ(are_changes_recorded(), true);
  EXPECT_TRUE(is_restored_on(before));
}

TEST_F(PutBack, AChangeMadeWhileAMarkIsProvedGetsAMarkOfItsOwn) {
  begin(request_by("administrator", "DELETE /v1/clerks/nobody"));
  loop.run_for(900ms);
  const Image between = storage->after_power_cut();
  ASSERT_EQ(administer("DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(between));
}

TEST_F(PutBack, ChangesMadeOnTheImageBeforeItReachesTheLedgerHideNothing) {
  const Image before = take_image();
  ASSERT_EQ(administer("DELETE /v1/clerks/almighty").status, 200);
  for (auto& relay : network.relays) relay.silent = true;
  start_on(before);
  EXPECT_EQ(call("almighty", "POST /v1/disclosure/viewing-key").code(), "catching_up");
  for (const std::string name : {"nobody", "viewer", "both"}) {
    EXPECT_EQ(call("almighty", "DELETE /v1/clerks/" + name).status, 202);
  }
  for (auto& relay : network.relays) relay.silent = false;
  wait_until_ready();
  EXPECT_EQ(call("almighty", "GET /v1/session").code(), "not_signed_in");
}

TEST_F(PutBack, AnAdministratorWhoIsRemovedWhileAPasswordIsHashedAddsNobody) {
  const json heir = {
      {"name", "heir"}, {"roles", {"administer"}}, {"password", "long enough to do"}};
  const auto added = begin(request_by("almighty", "POST /v1/clerks", heir.dump()));
  ASSERT_EQ(administer("DELETE /v1/clerks/almighty").status, 200);
  EXPECT_EQ(added->code(), "not_signed_in");
}

TEST_F(PutBack, ACrashAtAnyMomentOfAChangeIsNoRestore) {
  for (Duration moment{}; moment < 2s; moment += 100ms) {
    begin(request_by("administrator", "POST /v1/clerks/nobody/token"));
    loop.run_for(moment);
    ASSERT_FALSE(is_restored_on(storage));
    loop.run_for(5s);
    ASSERT_EQ(are_changes_recorded(), true);
  }
}

TEST_F(PutBack, AWalletWithASecondCopyMissesItsOwnChangesAndNotTheOthers) {
  Image first = take_image();
  Image second = std::make_shared<wallet::MemoryStorage>();
  ASSERT_TRUE(Staff::install(*second, {"other", {Role::administer}, "", hash_token("other")}));
  ASSERT_FALSE(is_restored_on(second));
  ASSERT_EQ(call("other", "POST /v1/clerks", {{"name", "joiner"}}).status, 201);
  second = take_image();
  first = after_meeting_other_copies(first);

  ASSERT_FALSE(is_restored_on(second));
  ASSERT_EQ(call("other", "POST /v1/clerks", {{"name", "another"}}).status, 201);
  EXPECT_FALSE(is_restored_on(first));
  first = take_image();
  ASSERT_EQ(administer("DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(first));
}

TEST_F(PutBack, AnImageFromBeforeARestoreIsNoticedAtAPartyWithTwoCopies) {
  const Image image = take_image();
  ASSERT_TRUE(Provenance{.has_met_other_copy = true}.save(*image));
  put_back(image->after_power_cut());
  wait_until_ready();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/enterer").status, 200);

  EXPECT_TRUE(is_restored_on(image));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, AWalletWithASecondCopyMissesItsOwnRequestsAndNotTheOthers) {
  Image first = after_meeting_other_copies(take_image());
  ASSERT_FALSE(is_restored_on(new_copy()));
  ASSERT_EQ(enter(draw("other", "1")).status, 200);
  EXPECT_FALSE(is_restored_on(first));
  first = take_image();
  ASSERT_EQ(enter(draw("own", "1")).status, 200);
  EXPECT_FALSE(is_restored_on(storage));
  EXPECT_TRUE(is_restored_on(first));
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ALostRequestThatCommitsAfterTheImageHasCaughtUpIsNoticed) {
  const Image before = take_image();
  lose_a_slow_draw("lost");
  ASSERT_FALSE(is_restored_on(before));
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ALostRequestIsNoticedThoughAClerkHasEnteredItAgain) {
  const Image before = take_image();
  lose_a_slow_draw("lost");
  ASSERT_FALSE(is_restored_on(before));
  ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", "0.50"}}).status, 200);
  ASSERT_EQ(enter(draw("lost", "1")).status, 202);
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).code(), "not_signed_in");
}

TEST_F(PutBack, ARequestThatCommitsLongAfterACrashIsNoRestore) {
  lose_a_slow_draw("late");
  ASSERT_FALSE(is_restored_on(storage));
  ASSERT_EQ(drawn(), "301.00");
  EXPECT_EQ(enter(draw("a", "1")).status, 200);
}

TEST_F(PutBack, ACrashAtAnyMomentOfARequestIsNoRestoreThoughAnotherCopyEntersItToo) {
  Image first = after_meeting_other_copies(take_image());
  Image second = new_copy();
  ASSERT_FALSE(is_restored_on(first));
  for (Duration moment{}; moment < 3s; moment += 100ms) {
    const json order = draw(std::to_string(moment / 1ms), "1");
    begin(request_by("enterer", "POST /v1/requests", order.dump()));
    loop.run_for(moment);
    first = storage->after_power_cut();
    ASSERT_FALSE(is_restored_on(second));
    ASSERT_EQ(enter(order).status, 200);
    second = storage->after_power_cut();
    ASSERT_FALSE(is_restored_on(first));
  }
  EXPECT_EQ(drawn(), "330.00");
}

// The first copy is running when the second's transaction commits, and crashes 0.6 s later. It has
// stopped reading detail files by then, so it waits for up to 3 s before it reads that seal.
class CrashAfterAnotherCopys : public PutBack, public ::testing::WithParamInterface<int> {
 protected:
  bool is_restored_after(const Image& first, const net::HttpRequest& request) {
    for (int seal = 0; seal < 200; ++seal) ledger.seal(true);
    const Image second = new_copy();
    EXPECT_TRUE(Staff::install(*second, {"other", {Role::administer}, "", hash_token("other")}));
    EXPECT_FALSE(is_restored_on(second));
    loop.run_for(5s);
    send_slowly(request, std::chrono::seconds(20 + GetParam()));
    EXPECT_FALSE(is_restored_on(first));
    const ledger::Position end = ledger.seals().back().header.end;
    EXPECT_TRUE(loop.run_until([&] { return ledger.seals().back().header.end > end; }, 60s));
    loop.run_for(600ms);
    return is_restored_on(storage);
  }
};

TEST_P(CrashAfterAnotherCopys, FirstRequestIsNoRestore) {
  EXPECT_FALSE(is_restored_after(
      take_image(), request_by("enterer", "POST /v1/requests", draw("other", "1").dump())));
}

TEST_P(CrashAfterAnotherCopys, FirstMarkIsNoRestoreButALaterUnknownStoreIs) {
  EXPECT_FALSE(is_restored_after(after_meeting_other_copies(take_image()),
                                 request_by("other", "DELETE /v1/clerks/enterer")));
  const Image first = take_image();
  put_back(first->after_power_cut());
  wait_until_ready();
  ASSERT_EQ(call("admin", "DELETE /v1/clerks/enterer").status, 200);
  EXPECT_TRUE(is_restored_on(first));
}

INSTANTIATE_TEST_SUITE_P(PutBack, CrashAfterAnotherCopys, ::testing::Range(0, 3));

TEST_F(PutBack, ACrashSoonAfterReadingANewCopysMarkIsNoRestore) {
  const Image first = after_meeting_other_copies(take_image());
  const Image second = new_copy();
  ASSERT_TRUE(Staff::install(*second, {"other", {Role::administer}, "", hash_token("other")}));
  ASSERT_FALSE(is_restored_on(second));
  send_slowly(request_by("other", "DELETE /v1/clerks/enterer"));
  ASSERT_FALSE(is_restored_on(first));
  const ledger::Position end = ledger.seals().back().header.end;
  ASSERT_TRUE(loop.run_until([&] { return ledger.seals().back().header.end > end; }, 60s));
  loop.run_for(600ms);
  EXPECT_FALSE(is_restored_on(storage));
}

class ImageWithNewCredentials : public PutBack {
 protected:
  // The wallet has just started, and counts as restored.
  std::string code_for_a_removed_admin_on(const Image& image) {
    wait_until_ready();
    EXPECT_EQ(send(confirmation_of_restore()).status, 200);
    EXPECT_EQ(call("admin", "POST /v1/clerks/admin/token").status, 200);
    EXPECT_EQ(call("admin", "GET /v1/session").code(), "not_signed_in");
    EXPECT_TRUE(is_restored_on(image));
    return call("admin", "GET /v1/session").code();
  }

  const Clerk admin_{"admin", {kAllRoles.begin(), kAllRoles.end()}, "", hash_token("admin")};
};

TEST_F(ImageWithNewCredentials, FromADeclaredRestore) {
  put_back(take_image());
  EXPECT_EQ(code_for_a_removed_admin_on(storage->after_power_cut()), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromARestoreThatAGroupHasYetToMake) {
  const Image image = take_image();
  restores = {{crypto::random<decltype(Repair::id)>(), admin_, /*is_restore=*/true}};
  start_on(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromANewStoreWhoseFirstSignIsAnothersMark) {
  ASSERT_EQ(administer("DELETE /v1/clerks/nobody").status, 200);
  const Image image = std::make_shared<wallet::MemoryStorage>();
  ASSERT_TRUE(wallet::Marks::name_new_store(*image));
  ASSERT_TRUE(Staff::install(*image, admin_));
  ASSERT_TRUE(Provenance{.has_new_administrator = true}.save(*image));
  start_on(image->after_power_cut());
  EXPECT_EQ(code_for_a_removed_admin_on(image), "not_signed_in");
}

TEST_F(ImageWithNewCredentials, FromARestoreThatWasDeclaredAgainBeforeAnyMark) {
  put_back(take_image());
  const Image image = storage->after_power_cut();
  put_back(image->after_power_cut());
  const std::string code = code_for_a_removed_admin_on(image);
  pledger::testing::expect_known_bug("OPS-57", [&] { EXPECT_EQ(code, "not_signed_in"); });
}

TEST_F(ImageWithNewCredentials, FromAGroupsRestoreDoesNotUndoTheOperatorsNextOne) {
  const Image image = take_image();
  const Repair in_the_image{crypto::random<decltype(Repair::id)>(), admin_, /*is_restore=*/true};
  restores = {in_the_image};
  ASSERT_TRUE(is_restored_on(image->after_power_cut()));
  ASSERT_EQ(send(confirmation_of_restore()).status, 200);

  Clerk anew = admin_;
  anew.token = hash_token("anew");
  restores = {{crypto::random<decltype(Repair::id)>(), anew, /*is_restore=*/true}, in_the_image};
  ASSERT_TRUE(is_restored_on(image));
  EXPECT_EQ(call("admin", "GET /v1/session").code(), "not_signed_in");
  const std::string code = call("anew", "GET /v1/session").code();
  pledger::testing::expect_known_bug("OPS-57", [&] { EXPECT_EQ(code, ""); });
}

TEST_F(PutBack, AMarkLooksLikeADrawAndIsInNoHistory) {
  const json history = get("/v1/history");
  ASSERT_EQ(administer("DELETE /v1/clerks/nobody").status, 200);
  EXPECT_EQ(get("/v1/history"), history);
  ASSERT_EQ(enter(draw("a", "1")).status, 200);

  const auto sent = transactions_sent();
  ASSERT_EQ(sent.size(), 2U);
  const auto statement_of = [](const auto& envelope) {
    return std::get<ledger::Transaction>(std::get<ledger::Record>(envelope.call)).statement;
  };
  const ledger::Statement mark = statement_of(sent[0]);
  const ledger::Statement drawn = statement_of(sent[1]);
  EXPECT_EQ(mark.contract, drawn.contract);
  EXPECT_EQ(encoded_size(mark), encoded_size(drawn));
  ASSERT_EQ(mark.transcript.size(), 3U);
  EXPECT_EQ(encode(mark.transcript[0], mark.transcript[1]),
            encode(drawn.transcript[0], drawn.transcript[1]));
}

TEST_F(PutBack, AMarkThatIsProvedAgainSharesAsMuchWithItsFirstTryAsADrawDoes) {
  bool suspends = true;
  for (const auto& request :
       {request_by("administrator", "DELETE /v1/clerks/nobody"),
        request_by("enterer", "POST /v1/requests", draw("a", "1").dump()),
        request_by("enterer", "POST /v1/requests", draw("too-much", "900000").dump()),
        request_by("administrator", "DELETE /v1/clerks/both")}) {
    network.envelopes.clear();
    begin(request);
    loop.run_for(900ms);
    ledger.enact(consortium::SetSuspended{"press", std::exchange(suspends, !suspends)});
    loop.run_for(8s);

    std::vector<ledger::Statement> tries;
    for (const auto& sent : transactions_sent()) {
      tries.push_back(std::get<ledger::Transaction>(std::get<ledger::Record>(sent.call)).statement);
    }
    ASSERT_EQ(tries.size(), 2U);
    EXPECT_NE(tries[0].delivery.salt, tries[1].delivery.salt);
    EXPECT_TRUE(tries[0].keys == tries[1].keys);
    EXPECT_TRUE(tries[0].nullifiers == tries[1].nullifiers);
  }
  EXPECT_EQ(are_changes_recorded(), true);
}

TEST_F(PutBack, AnImageFromBeforeAChangeThatHasNoMarkIsNoticed) {
  const Image before = take_image();
  set_validators(Validator::unavailable);
  const auto removal = begin(request_by("administrator", "DELETE /v1/clerks/enterer"));
  loop.run_for(11s);
  ASSERT_EQ(removal->status, 202);
  start_on(before);
  set_validators(Validator::up);
  const bool is_noticed = is_restored_on(before);
  pledger::testing::expect_known_bug("GUARD-14", [&] { EXPECT_TRUE(is_noticed); });
}

}  // namespace
}  // namespace pledger::service
