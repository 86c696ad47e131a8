//! Calls PyTorch's operators without the GIL, through its stable C interface.
//!
//! The functions come from the library that `import torch` has loaded, so the module does not link to it.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_void};
use std::marker::PhantomData;
use std::ops::Range;

use libloading::Library;
use pyo3::prelude::*;

use crate::arguments::create_value_error;
use crate::finalization::import_module;

/// An integer, a boolean or an owned tensor handle on the dispatcher's stack.
type StackValue = u64;
/// Takes the address, dimension count, shape, strides, offset, dtype, device type and device index.
type CreateTensor = unsafe extern "C" fn(
    *mut c_void,
    i64,
    *const i64,
    *const i64,
    i64,
    i32,
    i32,
    i32,
    *mut StackValue,
) -> i32;
type DeleteTensor = unsafe extern "C" fn(StackValue) -> i32;
type CallDispatcher = unsafe extern "C" fn(*const c_char, *const c_char, *mut StackValue) -> i32;

/// The name of the operator that failed. PyTorch reports the cause itself.
pub(crate) type OperatorError = &'static CStr;

/// Describes memory that stays allocated for `'a`.
#[derive(Clone)]
pub(crate) struct View<'a> {
    address: usize,
    /// Not empty, and as long as `strides`.
    shape: Vec<i64>,
    strides: Vec<i64>,
    item_bytes: usize,
    dtype: i32,
    device_type: i32,
    device_index: i32,
    lifetime: PhantomData<&'a ()>,
}

impl View<'_> {
    /// Returns the length of the first dimension.
    pub(crate) fn count_rows(&self) -> usize {
        self.shape[0] as usize
    }

    /// Selects `rows` of the first dimension, and panics if they are out of bounds.
    pub(crate) fn select_rows(mut self, rows: Range<usize>) -> Self {
        assert!(rows.start <= rows.end && rows.end <= self.count_rows(), "{rows:?} exceeds the tensor");
        self.address += rows.start * self.strides[0] as usize * self.item_bytes;
        self.shape[0] = rows.len() as i64;
        self
    }
}

/// Keeps a `torch.Tensor` alive. Python code must not resize it or replace its storage.
pub(crate) struct Tensor {
    view: View<'static>,
    _object: Py<PyAny>,
}

impl Tensor {
    pub(crate) fn to_view(&self) -> View<'_> {
        self.view.clone()
    }
}

enum Argument<'a> {
    Tensor(&'a View<'a>),
    Scalar(StackValue),
}

/// The operators run on the calling thread's current stream.
pub(crate) struct Torch {
    create_tensor: CreateTensor,
    delete_tensor: DeleteTensor,
    call_dispatcher: CallDispatcher,
    int64_dtype: i32,
    cpu_device_type: i32,
    library: Library,
}

/// # Safety
/// `F` must be the type of the function `aoti_torch_{name}`.
unsafe fn find_function<F: Copy>(library: &Library, name: &str) -> PyResult<F> {
    // SAFETY: the caller states the type.
    let symbol = unsafe { library.get::<F>(format!("aoti_torch_{name}").as_bytes()) };
    symbol.map(|symbol| *symbol).map_err(create_value_error)
}

/// `name` starts with `dtype_` or `device_type_`.
fn find_constant(library: &Library, name: &str) -> PyResult<i32> {
    // SAFETY: all functions with these prefixes have this type.
    Ok(unsafe { find_function::<extern "C" fn() -> i32>(library, name) }?())
}

impl Torch {
    pub(crate) fn load(py: Python<'_>) -> PyResult<Self> {
        import_module(py, "torch")?;
        // SAFETY: the library is already initialized, and the types are those of its header `shim.h`.
        unsafe {
            let library = Library::new("libtorch_cpu.so").map_err(create_value_error)?;
            Ok(Self {
                create_tensor: find_function(&library, "create_tensor_from_blob")?,
                delete_tensor: find_function(&library, "delete_tensor_object")?,
                call_dispatcher: find_function(&library, "call_dispatcher")?,
                int64_dtype: find_constant(&library, "dtype_int64")?,
                cpu_device_type: find_constant(&library, "device_type_cpu")?,
                library,
            })
        }
    }

    pub(crate) fn extract_tensor(&self, object: &Bound<'_, PyAny>) -> PyResult<Tensor> {
        let is_tensor = object.get_type().is(import_module(object.py(), "torch")?.getattr("Tensor")?);
        if !is_tensor || object.call_method0("dim")?.extract::<usize>()? == 0 {
            return Err(create_value_error("expected a torch.Tensor with at least one dimension"));
        }
        let (device, dtype) = (object.getattr("device")?, object.getattr("dtype")?.to_string());
        let view = View {
            address: object.call_method0("data_ptr")?.extract()?,
            shape: object.getattr("shape")?.extract()?,
            strides: object.call_method0("stride")?.extract()?,
            item_bytes: object.call_method0("element_size")?.extract()?,
            dtype: find_constant(&self.library, &dtype.replace("torch.", "dtype_"))?,
            device_type: find_constant(&self.library, &format!("device_type_{}", device.getattr("type")?))?,
            device_index: device.getattr("index")?.extract::<Option<i32>>()?.unwrap_or(0),
            lifetime: PhantomData,
        };
        Ok(Tensor { view, _object: object.clone().unbind() })
    }

    /// Returns a view that operators may only read.
    pub(crate) fn view_integers<'a>(&self, values: &'a [i64]) -> View<'a> {
        View {
            address: values.as_ptr().expose_provenance(),
            shape: vec![values.len() as i64],
            strides: vec![1],
            item_bytes: size_of::<i64>(),
            dtype: self.int64_dtype,
            device_type: self.cpu_device_type,
            device_index: 0,
            lifetime: PhantomData,
        }
    }

    /// `target.copy_(source, non_blocking=True)`
    pub(crate) fn start_copy(&self, target: &View, source: &View) -> Result<(), OperatorError> {
        use Argument::{Scalar, Tensor};
        self.call_operator(c"aten::copy_", c"", &[Tensor(target), Tensor(source), Scalar(1)])
    }

    /// Waits for the current stream of the device of `integers`, by a blocking copy of their first element.
    pub(crate) fn wait_for_stream(&self, integers: View) -> Result<(), OperatorError> {
        use Argument::{Scalar, Tensor};
        let mut element = 0_i64;
        let target = View { address: (&raw mut element).expose_provenance(), ..self.view_integers(&[0]) };
        self.call_operator(
            c"aten::copy_",
            c"",
            &[Tensor(&target), Tensor(&integers.select_rows(0..1)), Scalar(0)],
        )
    }

    /// `target[indices] = source`, as one copy for each run of consecutive indices.
    ///
    /// No operator gets a view of the other rows of `target`, which the engine writes concurrently. With
    /// deterministic algorithms, CUDA's `index_copy_` copies all of a strided target and writes it back.
    pub(crate) fn scatter_rows(
        &self,
        target: &View,
        indices: &[i64],
        source: &View,
    ) -> Result<(), OperatorError> {
        if indices.iter().any(|index| !(0..target.shape[0]).contains(index)) {
            return Err(c"aten::copy_");
        }
        let mut source_start = 0;
        for run in indices.chunk_by(|index, next| index + 1 == *next) {
            let target_start = run[0] as usize;
            self.start_copy(
                &target.clone().select_rows(target_start..target_start + run.len()),
                &source.clone().select_rows(source_start..source_start + run.len()),
            )?;
            source_start += run.len();
        }
        Ok(())
    }

    /// `target[:] = source[indices]`
    pub(crate) fn gather_rows(
        &self,
        target: &View,
        indices: &View,
        source: &View,
    ) -> Result<(), OperatorError> {
        use Argument::{Scalar, Tensor};
        let arguments = [Tensor(source), Scalar(0), Tensor(indices), Tensor(target)];
        self.call_operator(c"aten::index_select", c"out", &arguments)
    }

    /// `arguments` must match the operator's schema, which must return one tensor.
    fn call_operator(
        &self,
        name: &'static CStr,
        overload: &CStr,
        arguments: &[Argument],
    ) -> Result<(), OperatorError> {
        let convert_argument = |argument: &Argument| match *argument {
            Argument::Tensor(view) => self.create_handle(view).ok_or(name),
            Argument::Scalar(value) => Ok(value),
        };
        let mut stack = arguments.iter().map(convert_argument).collect::<Result<Vec<_>, _>>()?;
        // SAFETY: the stack matches the schema. The call takes the handles and leaves its result at index 0.
        let is_successful = unsafe {
            (self.call_dispatcher)(name.as_ptr(), overload.as_ptr(), stack.as_mut_ptr()) == 0
                && (self.delete_tensor)(stack[0]) == 0
        };
        is_successful.then_some(()).ok_or(name)
    }

    fn create_handle(&self, view: &View) -> Option<StackValue> {
        let mut handle = 0;
        // SAFETY: the view's memory is allocated, and its shape and strides have equal lengths.
        let status = unsafe {
            (self.create_tensor)(
                std::ptr::with_exposed_provenance_mut(view.address),
                view.shape.len() as i64,
                view.shape.as_ptr(),
                view.strides.as_ptr(),
                0,
                view.dtype,
                view.device_type,
                view.device_index,
                &mut handle,
            )
        };
        (status == 0).then_some(handle)
    }
}
