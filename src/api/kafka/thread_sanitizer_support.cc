// librdkafka is not instrumented, so ThreadSanitizer does not see its atomic reference counts, and
// releasing a fetch buffer or a lock looks like a race. This ignores only its own calls to libc.
#ifdef __SANITIZE_THREAD__

extern "C" const char kLibrdkafkaSuppression[] = "called_from_lib:librdkafka.so\n";
extern "C" const char* __tsan_default_suppressions() { return kLibrdkafkaSuppression; }

#endif
