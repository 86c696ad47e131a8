//! Declares a value once, for the status JSON and for `/metrics`. Its doc comment is the metric's help text.

use std::collections::BTreeMap;

/// The Prometheus type of a metric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Counter,
    Gauge,
}

/// One value of a metric.
pub(crate) struct Sample {
    pub(crate) kind: Kind,
    /// Without the prefix `kvfence_` and a counter's suffix `_total`.
    pub(crate) name: &'static str,
    pub(crate) help: &'static str,
    /// Tells apart the fields that share `name`.
    pub(crate) variant: Option<(&'static str, &'static str)>,
    pub(crate) labels: Vec<(&'static str, String)>,
    pub(crate) value: f64,
}

/// The type of a field that is a metric.
pub(crate) trait MetricValue {
    /// Returns each value, with a further label if the field has several.
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)>;
}

impl MetricValue for f64 {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        vec![(None, *self)]
    }
}

impl MetricValue for u64 {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        (*self as f64).list_values()
    }
}

impl MetricValue for bool {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        f64::from(*self).list_values()
    }
}

impl<T: MetricValue> MetricValue for Option<T> {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        self.as_ref().map(T::list_values).unwrap_or_default()
    }
}

/// Counts by reason.
impl MetricValue for BTreeMap<String, u64> {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        self.iter().map(|(reason, &count)| (Some(("reason", reason.clone())), count as f64)).collect()
    }
}

/// Counts by the position in a chain.
impl MetricValue for BTreeMap<u32, u64> {
    fn list_values(&self) -> Vec<(Option<(&'static str, String)>, f64)> {
        self.iter().map(|(depth, &count)| (Some(("depth", depth.to_string())), count as f64)).collect()
    }
}

/// Declares a struct of the status. A field that ends in `=> Gauge("name")` or
/// `=> Counter("name", label = "value")` is also a metric, which `push_samples` lists.
macro_rules! declare_status {
    (
        $(#[doc = $struct_doc:literal])+
        $struct:ident {
            $(
                $(#[doc = $doc:literal])+
                $field:ident: $type:ty $(=> $kind:ident($name:literal $(, $label:ident = $value:literal)?))?,
            )+
        }
    ) => {
        $(#[doc = $struct_doc])+
        #[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
        #[serde(default)]
        pub struct $struct {
            $($(#[doc = $doc])+ pub $field: $type,)+
        }

        impl $struct {
            /// Appends this struct's own metrics to `samples`, each with `labels`.
            pub(crate) fn push_samples(
                &self,
                labels: &[(&'static str, &str)],
                samples: &mut Vec<$crate::status::declare::Sample>,
            ) {
                use $crate::status::declare::{Kind, MetricValue, Sample};
                $(
                    let _help = concat!($($doc),+).trim_start();
                    $(for (label, value) in self.$field.list_values() {
                        let labels = labels.iter().map(|&(name, value)| (name, value.to_owned()));
                        samples.push(Sample {
                            kind: Kind::$kind,
                            name: $name,
                            help: _help,
                            variant: None$(.or(Some((stringify!($label), $value))))?,
                            labels: labels.chain(label).collect(),
                            value,
                        });
                    })?
                )+
            }
        }
    };
}

/// Like [`declare_status`]. Each field in `live` is a `u64` and also an atomic counter of the struct `$live`.
macro_rules! declare_counters {
    (
        $(#[doc = $struct_doc:literal])+
        $struct:ident {
            live $live:ident { $($(#[doc = $doc:literal])+ $field:ident => $kind:ident $metric:tt,)+ }
            $($other_fields:tt)+
        }
    ) => {
        declare_status! {
            $(#[doc = $struct_doc])+
            $struct { $($(#[doc = $doc])+ $field: u64 => $kind $metric,)+ $($other_fields)+ }
        }

        #[derive(Default)]
        pub(crate) struct $live {
            $(pub(crate) $field: prometheus_client::metrics::counter::Counter,)+
        }

        impl $live {
            /// Returns the present values, with defaults in the other fields.
            pub(crate) fn load(&self) -> $struct {
                $struct { $($field: self.$field.get(),)+ ..$struct::default() }
            }
        }
    };
}

pub(super) use {declare_counters, declare_status};
