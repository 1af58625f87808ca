#include "transport/access_control.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(AccessControlTest, GrantsEachRoleItsOperationsOnly) {
  AccessControl access;
  EXPECT_TRUE(access.authorize_token("", AccessRole::kAdmin));
  ASSERT_TRUE(access.load_tokens(
      format_token_line(AccessRole::kRead, "reader") + " # scorer\r\n\n" +
      format_token_line(AccessRole::kAdmin, "operator") + "\ningest producer-plain-token"));
  EXPECT_TRUE(access.authorize_token("reader", AccessRole::kRead));
  EXPECT_TRUE(access.authorize_token("operator", AccessRole::kIngest));
  EXPECT_TRUE(access.authorize_token("producer-plain-token", AccessRole::kAny));
  EXPECT_EQ(access.authorize_token("reader", AccessRole::kIngest).get_error().code,
            ErrorCode::kForbidden);
  EXPECT_EQ(access.authorize_token("producer-plain-token", AccessRole::kRead).get_error().code,
            ErrorCode::kForbidden);
  const std::string stored_digest = format_token_line(AccessRole::kRead, "reader").substr(5);
  for (const std::string& token : {std::string(), std::string("Reader"), stored_digest}) {
    EXPECT_EQ(access.authorize_token(token, AccessRole::kAny).get_error().code,
              ErrorCode::kUnauthenticated);
  }
}

TEST(AccessControlTest, CachedAuthorizationCoversOneTokenAndRoleUntilARevocation) {
  AccessControl access;
  CachedAuthorization cache;
  EXPECT_TRUE(access.authorize_token("", AccessRole::kAny, cache));
  ASSERT_TRUE(access.load_tokens(format_token_line(AccessRole::kRead, "reader")));
  EXPECT_FALSE(access.authorize_token("", AccessRole::kAny, cache));
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(access.authorize_token("reader", AccessRole::kRead, cache));
    EXPECT_FALSE(access.authorize_token("reader", AccessRole::kAdmin, cache));
    EXPECT_FALSE(access.authorize_token("Reader", AccessRole::kRead, cache));
  }
  ASSERT_TRUE(access.load_tokens(format_token_line(AccessRole::kRead, "other")));
  EXPECT_FALSE(access.authorize_token("reader", AccessRole::kRead, cache));
}

TEST(AccessControlTest, StoresTheSha256OfAToken) {
  EXPECT_EQ(format_token_line(AccessRole::kRead, "abc"),
            "read sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(AccessControlTest, ReadsEveryLineEndingAndAByteOrderMark) {
  for (const char* line_end : {"\n", "\r\n", "\r"}) {
    AccessControl access;
    const std::string text = fmt::format("\xef\xbb\xbf# tokens{0}{1} # a{0}{2}{0}", line_end,
                                         format_token_line(AccessRole::kRead, "reader"),
                                         format_token_line(AccessRole::kAdmin, "operator"));
    ASSERT_TRUE(access.load_tokens(text));
    EXPECT_TRUE(access.authorize_token("reader", AccessRole::kRead));
    EXPECT_TRUE(access.authorize_token("operator", AccessRole::kAdmin));
    EXPECT_THAT(access.load_tokens(text + "x").get_error().message, HasSubstr("line 4"));
  }
}

TEST(AccessControlTest, InvalidLineIsNotQuotedAndDoesNotUndoARevocation) {
  AccessControl access;
  ASSERT_TRUE(access.load_tokens(format_token_line(AccessRole::kRead, "reader")));
  for (const char* line :
       {"\nsecret", "\nread secret", "\nowner secret-secret-secret", "\nread sha256:secret"}) {
    const std::string message = access.load_tokens(line).get_error().message;
    EXPECT_THAT(message, HasSubstr("line 2"));
    EXPECT_THAT(message, Not(HasSubstr("secret")));
  }
  EXPECT_FALSE(access.authorize_token("reader", AccessRole::kRead));
  EXPECT_FALSE(access.authorize_token("secret", AccessRole::kAny));
  EXPECT_FALSE(access.load_tokens("raed x\n" + format_token_line(AccessRole::kRead, "reader")));
  EXPECT_TRUE(access.authorize_token("reader", AccessRole::kRead));
  ASSERT_TRUE(access.load_tokens(""));
  EXPECT_FALSE(access.authorize_token("reader", AccessRole::kRead));
}

}  // namespace
}  // namespace epochgraph
