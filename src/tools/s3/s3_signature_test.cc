#include "tools/s3/s3_signature.h"

#include <gmock/gmock.h>

#include "base/result.h"
#include "io/temporary_directory.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::Not;

// The examples of "Signature Calculations for the Authorization Header" in the S3 API reference.
TEST(S3SignatureTest, MatchesPublishedExamples) {
  S3Config config{{"EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1"};
  const auto sign_request = [&](const S3Request& request, std::string_view path) {
    return format_signed_head(request, "examplebucket.s3.amazonaws.com", path, config,
                              absl::FromCivil(absl::CivilDay(2013, 5, 24), absl::UTCTimeZone()));
  };
  EXPECT_THAT(sign_request({"GET", {}, {{"range", "bytes=0-9"}}}, "/test.txt"),
              HasSubstr("=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
  EXPECT_THAT(sign_request({"GET", {{"prefix", "J"}, {"max-keys", "2"}}}, "/"),
              HasSubstr("=34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
  EXPECT_THAT(sign_request({"GET", {{"lifecycle", ""}}}, "/"),
              HasSubstr("=fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"));
  const SortedFields headers{{"date", "Fri, 24 May 2013 00:00:00 GMT"},
                             {"x-amz-storage-class", "REDUCED_REDUNDANCY"}};
  EXPECT_THAT(sign_request({"PUT", {}, headers, "Welcome to Amazon S3."}, "/test$file.text"),
              HasSubstr("=98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd"));
  config.credentials.session_token = "token";
  EXPECT_THAT(sign_request({"GET"}, "/"), HasSubstr("x-amz-date;x-amz-security-token,"));
}

TEST(S3ConfigTest, VariablesSelectTheUrlOrNameTheCause) {
  const TemporaryDirectory directory;
  SortedFields variables{{"HOME", directory.get_path("home")}};
  const auto resolve_bucket = [&](const std::string& bucket) {
    const Result<std::string> url = catch_error([&] {
      return load_s3_config([&](const char* name) { return variables[name]; })
          .format_bucket_url(bucket);
    });
    const std::string text = url ? *url : url.get_error().message;
    EXPECT_THAT(text, Not(HasSubstr("hidden")));
    return text;
  };
  EXPECT_THAT(resolve_bucket("b"), HasSubstr("needs both AWS_ACCESS_KEY_ID"));
  variables["AWS_SHARED_CREDENTIALS_FILE"] = directory.write_file("keys", "[default]\nhidden\n");
  EXPECT_THAT(resolve_bucket("b"), HasSubstr("keys: line 2"));
  variables["AWS_ACCESS_KEY_ID"] = "hidden";
  variables["AWS_SECRET_ACCESS_KEY"] = "hidden\n";
  EXPECT_THAT(resolve_bucket("b"), HasSubstr("a line break"));
  variables["AWS_SECRET_ACCESS_KEY"] = "hidden";
  EXPECT_THAT(resolve_bucket("b"), HasSubstr("needs AWS_REGION"));
  variables["AWS_DEFAULT_REGION"] = "us-west-2";
  variables["AWS_REGION"] = "eu-west-1";
  EXPECT_EQ(resolve_bucket("b"), "https://b.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(resolve_bucket("a.b"), "https://s3.eu-west-1.amazonaws.com/a.b");
  variables["AWS_ENDPOINT_URL"] = "http://key:hidden@127.0.0.1";
  EXPECT_THAT(resolve_bucket("b"), HasSubstr("AWS_ENDPOINT_URL must be"));
  variables["AWS_ENDPOINT_URL_S3"] = "http://127.0.0.1:8333/";
  EXPECT_EQ(resolve_bucket("b"), "http://127.0.0.1:8333/b");
}

}  // namespace
}  // namespace epochgraph
