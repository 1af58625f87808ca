// librdkafka is not instrumented, so ThreadSanitizer does not see its atomic reference counts, and
// releasing a fetch buffer or a lock looks like a race. This ignores its own calls to libc.
// That hides its mutexes too, so the buffers that its codecs write must be ignored as well.
#ifdef __SANITIZE_THREAD__

extern "C" const char kLibrdkafkaSuppression[] =
    "called_from_lib:librdkafka.so\nrace:liblz4.so\nrace:libzstd.so\nrace:libz.so\n";
extern "C" const char* __tsan_default_suppressions() { return kLibrdkafkaSuppression; }

#endif
