#include "net/identity.h"

#include <gtest/gtest.h>

#include "base/temp_dir.h"
#include "net/certifying.h"
#include "net/tls.h"

namespace pledger::net {
namespace {

TEST(Identity, SurvivesItsFileWhichOnlyItsOwnerReads) {
  const TempDir folder;
  const Identity authority = make_authority("office");
  ASSERT_TRUE(write_identity(folder.path() / "a.pem", authority));
  const Identity read = read_identity(folder.path() / "a.pem").value();
  EXPECT_EQ(read.certificate_pem, authority.certificate_pem);
  EXPECT_EQ(read.key_pem, authority.key_pem);
  using std::filesystem::perms;
  EXPECT_EQ(status(folder.path() / "a.pem").permissions(), perms::owner_read | perms::owner_write);
}

TEST(Identity, RenewingChangesTheKeyAndPutsOffTheExpiry) {
  const Identity authority = make_authority("office");
  const Identity old = issue(authority, {.name = "a", .lifetime = std::chrono::days(1)}).value();
  const Identity renewed = renew(authority, old).value();
  EXPECT_NE(renewed.key_pem, old.key_pem);
  EXPECT_GT(*expiry_of(renewed.certificate_pem) - *expiry_of(old.certificate_pem),
            std::chrono::days(395));
  EXPECT_EQ(renew(make_authority("office"), old).error().code, "wrong_authority");
}

TEST(Identity, RenewingKeepsTheOfficesAddress) {
  const Identity authority = make_authority("office");
  const SigningRequest request = make_request();
  const Address office{"office.example", 7600};
  const Identity old{
      sign_request(authority, client_leaf("mill"), request.request_pem, office).value(),
      request.key_pem};
  EXPECT_EQ(facts_of(renew(authority, old).value().certificate_pem).value().office, office);
}

TEST(Identity, BadInputGetsAClearError) {
  const Identity authority = make_authority("office");
  const Identity leaf = issue(authority, {.name = "a"}).value();
  EXPECT_EQ(issue(leaf, {.name = "b"}).error().code, "not_an_authority");
  EXPECT_EQ(issue(authority, {.name = std::string(65, 'a')}).error().code, "bad_name");
  EXPECT_EQ(issue(authority, {.name = "a", .hosts = {"a,DNS:b"}}).error().code, "bad_host");
  EXPECT_EQ(Tls::make({Identity{leaf.certificate_pem, authority.key_pem}}).error().code, "bad_key");
  EXPECT_EQ(Tls::make({leaf, {"text"}}).error().code, "bad_certificate");
}

}  // namespace
}  // namespace pledger::net
